# Metadata in protobuf

**The problem.** Postcard has no optional fields. Two releases had added twenty version gates, and had smuggled fields in at the ends of messages. Three of those
helpers turned any error of decoding into a default, and one of the defaults meant "junior to no other history". The catalog's snapshot had three nested optional tails.

**The decision.** `crates/wire` has one trait and three macros over prost's encoding. A line below each type gives its fields their tags. A field without a tag does not compile,
and neither does a tag that is used twice. A test compares the bytes with those of prost's own derive. The fuzzers of the catalog, Raft, messages and replies ran 24 million inputs with no fault. Format 11 is the floor, so all twenty gates and the write path of format 8 are gone.

| option | why not |
| --- | --- |
| `.proto` files, or prost's derive | Fields cannot be newtypes, tuples or `Arc`s, and every nested message is an `Option`. Over a hundred types would each need a twin and two conversions. |
| bilrost, which derives on domain types | Its bytes are not protobuf. It was not tried. |
| serde with field names (CBOR, MessagePack) | Every call and log record would carry names, and renaming a field would change stored data. |
| a derive macro of our own | An attribute on each field adds a line for each, and tags that go by position shift when a field is removed. |

## What it costs

Instructions to encode and decode one head of a read call, counted by cachegrind in a release build, on copies of the types with typical values:

| head | postcard | first version | with short paths for one-byte keys and numbers | bytes, before and after |
| --- | --- | --- | --- | --- |
| request | 3,570 | 8,800 | 6,180 | 98, 135 |
| each chunk of up to 56 KiB | 190 | 500 | 310 | 2, 4 |
| final report | 2,720 | 4,670 | 3,310 | 70, 79 |

So a call takes about 3,300 more instructions, on both sides together. Batches a second were not measured for this change alone.

Plain protobuf gives each pair in a list two more bytes, and each number in it another. Members hold millions of listed nodes in their logs, and small members
[are short of memory already](bugs/member_that_catches_up_outgrows_memory.md). So a list of tuples of numbers is one packed field, with the same size as before.

## What went wrong

- In protobuf, no bytes are a valid message. Three places had sent no bytes to mean "nothing", and relied on the decoding to fail. They now send an `Option`.
- Packing also changed how maps of numbers were read, but not how they were written. Members that loaded a snapshot then differed, and halted. The test against prost had a map with text keys, and now has numbers.

## Left as it was

A data folder's small files stay JSON with a checksum. JSON takes new fields already, operators read those files, and the old releases must be able to read `version` in order to refuse a converted folder.
