# The journal

The journal has one entry for each design decision. An entry opens with the problem, the decision and the result. It then gives the options with their
numbers, and what failed. It tells how things stood when it was written. [docs/](../docs) says how they are now, and [benchmarks/](../benchmarks) has the figures to quote.
Runs that later ones have replaced are in the history, and an entry gives the `git show` command that prints them.

Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, and keep [the glossary](../docs/glossary.md) at hand. *M* and *L* are the benchmark's
graphs, of 100 million and a billion edges. *Reasoned about* marks an option that was never built. An option that was built and lost is
in the history, at the commit that its entry names.

| the design | decided |
| --- | --- |
| [replication](replication.md) | One Raft group orders the writes, and partitions have no leader. |
| [epochs](epochs.md) | An epoch is the writes that one entry of that group accepts. |
| [format-15](format-15.md) | Each feature has its own block of tags, and a reader refuses an essential field that it lacks. |
| [format-11](format-11.md) | One format for types, named features, a long history, removal and backups. |
| [format-11-scripts](format-11-scripts.md) | Which of the review's scripts no longer fit, and which tests took their place. |
| [format-11-tests](format-11-tests.md) | Two tests of the graph and the catalog had been weakened, and are restored. |
| [protobuf](protobuf.md) | Metadata is protobuf, by a tag for each field of the types themselves. |
| [conversion](conversion.md) | An old log is replayed by the old rules, and its uncommitted entries state their results. |
| [governed-folders](governed-folders.md) | A folder must agree with its log in both directions, on a disk as in a store. |
| [input-forms](input-forms.md) | A table as people save it gives the same graph as a clean one, or an error that names the cause. |
| [ids](ids.md) | Lists hold four-byte handles, and users see only their own ids. |
| [draw](draw.md) | Neighbors are drawn by Floyd's algorithm, from the seed and the node's id. |
| [lag](lag.md) | Staleness and expiry are measured without synchronized clocks. |
| [placement](placement.md) | Replicas go in random copysets across zones, and move while writes go on. |
| [readers](readers.md) | Partitions follow the size of the graph, and spare servers hold replicas that do not vote. |
| [idle-traffic](idle-traffic.md) | No server calls every other, when it starts or when it is idle. |
| [renewal](renewal.md) | An export carries its bookmarks to a new graph, so a graph can be partitioned afresh under load. |
| [history](history.md) | A restore begins a new history, so that an epoch number never stands for two contents. |
| [named-graphs](named-graphs.md) | A cluster holds several graphs, each with its own catalog state and replicas. |
| [upgrades](upgrades.md) | One version covers all formats, so that servers can be upgraded one at a time. |
| [tidying](tidying.md) | Which repeated code was merged, which was left apart, and how the circles of imports were broken. |

| writes and storage | decided |
| --- | --- |
| [write-path](write-path.md) | What a write waits for, and how that is tested. |
| [budget](budget.md) | A write's memory and disk are reserved before they are used. |
| [write-cost](write-cost.md) | Small writes meet at one gateway, and share their calls. |
| [wide-writes](wide-writes.md) | In a large cluster several gateways call through relays, and mirrors feed each other differences. |
| [feeding-readers](feeding-readers.md) | A voter feeds one reader, large writes meet at gateways too, and where the CPU of writes goes. |
| [write-overload](write-overload.md) | A busy gateway is waited for, and a write has one reservation. |
| [cheap-writes](cheap-writes.md) | A stream commits in order of time, since a late record costs at every later step. |
| [small-writes](small-writes.md) | A writer that waits for each acknowledgement gets shorter timers. |
| [part-store](part-store.md) | Parts wait in an append-only file, and not in a key-value store. |
| [full-disks](full-disks.md) | A server keeps a reserve, and pushes back before its disk is full. |
| [tables](tables.md) | A partition is a set of tables, each of which saves, loads, scrubs and prices itself. |
| [pages](pages.md) | Tables grow by pages, and not by doubling. |
| [identical-files](identical-files.md) | The log orders saves, so a damaged page can come from any replica. |
| [stripes](stripes.md) | Lists are compacted a stripe at a time, with times and edge data beside them, and a window. |
| [births](births.md) | A written node gets an ordinary handle beside its neighbors, and can be dropped when idle. |
| [races](races.md) | The commit settles whether a write's nodes exist, so that a large write need not win a race. |
| [storage-layout](storage-layout.md), [compaction](compaction.md) | The first design: one base and one delta, read without locks and folded whole. |
| [row-store](row-store.md) | Rows lie in memory that the server manages, and are checked once. |
| [sealed-lists](sealed-lists.md), [sealed-draws](sealed-draws.md) | Old entries of lists lie in segments by time, which each range of nodes cuts for itself. |
| [sealed-rows](sealed-rows.md) | Old versions of rows lie in files for the step in which they ended, and are found by bitmaps. |
| [time-cursors](time-cursors.md) | Four runs of days in every step train as a shuffle does, and each rank keeps to one. |
| [announced-slices](announced-slices.md) | Loaders say what they will read next, and memory goes to what is read: followed rows, and excerpts of lists. |
| [time-slices](time-slices.md) | Servers load the next slice of time ahead, one replica keeps each old row, and how lists could go to disk. |
| [disk-reads](disk-reads.md) | Draws go in the order of the disk, to one replica, and are hedged late. |
| [many-nodes](many-nodes.md) | The tables of nodes stay in memory but are packed, load side by side, and are saved by range. |
| [returning-keeper](returning-keeper.md) | A stand-in gets memory at once, and a server that returns copies what it keeps first, and repeats its peer's reads before it takes the clients back. |
| [cold-start](cold-start.md) | Loaders wait for servers that are loading their rows, and a job that may read the disk begins with one turn. |
| [short-slices](short-slices.md) | Slices are renewed out of the reserve, and replicas on duty do not evict each other. A batch reads about all the lists that are missing. |
| [quiet-nodes](quiet-nodes.md) | A quiet node keeps a few bytes of the row index, and its id, life and directory entry go to a temporary file. |
| [compaction-share](compaction-share.md) | Compaction gets half of a core, writers slow down before memory is full, and a slow read no longer makes replicas differ. |
| [soak](soak.md) | The soak slowed because expiry searched past a pin's entries. On H it passed once it had cores of its own. |
| [rule-changes](rule-changes.md) | A new window holds from an epoch, and a new row step from a time. |
| [lasting](lasting.md) | jemalloc, rows that move together after a peak, and the bug that the first long run found. |
| [settling](settling.md), [checksums](checksums.md) | Two earlier designs for mapped files, which the row store replaced. |
| [applying](applying.md) | A committed write cannot be refused, a replica that meets a bug halts, and a model draws every option together. |
| [catch-up](catch-up.md) | A restart, an old disk, an empty disk and damage are all repaired in the same way. |

| reads | decided |
| --- | --- |
| [rounds](rounds.md) | The calling thread drives a batch, with no async runtime. |
| [scheduler](scheduler.md) | A read is a state machine without I/O, on a few connections that all batches share. |
| [simulation](simulation.md) | Reads are simulated with faults, and that chose the policy for replicas and hedges. |
| [transport](transport.md) | Batches travel in plain frames, and not in gRPC. |
| [read-pool](read-pool.md) | A pool of threads answers reads, and calls are admitted by the memory that they need. |
| [memory-bound](memory-bound.md) | Several designs for less CPU gained nothing, and we blamed memory's bandwidth. That was wrong: see read-kernels. |
| [tls](tls.md) | Rustls makes all the records, with the faster cipher for each processor. |
| [same-host](same-host.md) | A server on the trainer's host writes rows straight into the trainer's array. |
| [cache](cache.md) | Which rows are cached, and how they stay exact. |
| [communities](communities.md) | Each rank takes seeds from its own host, and on request each batch from one community. |
| [gpu](gpu.md) | Batches arrive in pinned memory, and go to a GPU on a side stream. |
| [gpu-cache](gpu-cache.md) | A GPU keeps hot rows, and assembles each batch itself. |
| [convoys](convoys.md) | On wide clusters a process's batches share their calls, and a lone batch takes its rows on several threads. |
| [turns](turns.md) | Servers admit whole batches, across processes, and learn how many from their verdicts. |
| [scoring](scoring.md) | Each priority has its own threads, and small reads and writes share their calls. |
| [real-time](real-time.md) | A nice value does not get a core at once, so urgent threads run in real time while somebody scores. |
| [shuttles](shuttles.md) | A scorer's shuttles wait for riders, and do not break up under overload. |
| [scoring-costs](scoring-costs.md) | A small read is nearly all fixed cost, so a scorer has one shuttle away at a time. |
| [separate-machines](separate-machines.md) | What 248 machines gave, before and after their voters were relieved. |
| [tellers](tellers.md) | In a large cluster, one roll call of the voters confirms many batches. |
| [stragglers](stragglers.md) | Which replica is asked, when to ask another, and what to refuse under overload. |
| [slowest-trainer](slowest-trainer.md) | The oldest batch gets most of each link, and a host whose trainers are behind serves less. |
| [ranks](ranks.md) | Each rank has the same seeds in every pass. What needs one pass on all ranks takes it from `set_epoch` or `in_step`. |
| [balance](balance.md) | Slow ranks leave some of each step's seeds to the others, by how long their batches take to fetch. |
| [time](time.md) | A late edge counts from its arrival, so the past never changes, and each version of a row is fetched once. |
| [mirror](mirror.md) | A cached row keeps the times for which it holds, so the cache can mirror the partition of a trainer. |
| [time-of-a-batch](time-of-a-batch.md) | Where the CPU of a typed and timed batch goes, beside its limit, and how a batch is split over threads. |
| [hot-rows](hot-rows.md), [time-search](time-search.md) | As of a time, only popular rows are deduplicated, and a search guesses before it reads. |
| [late-edges](late-edges.md) | A late edge keeps its own time in a sparse column beside its list. |
| [feeds](feeds.md) | The clock follows the slowest feed, and edges that are ahead of it wait beside their lists, where reads find them. |
| [superseded-rows](superseded-rows.md) | Replicas leave out a row that is older than its node's, and the gateway asks them for the count. |
| [gaps](gaps.md) | Letting an idle node begin again in its slot lost rows, and was undone. |
| [dating](dating.md) | Writes, imports and ingests share the rules that date a record. |
| [time-rules](time-rules.md) | Feeds give every record a time, a write waits while idleness is in doubt, and an acknowledgement needs only the catalog. |
| [waiting](waiting.md) | Rows, new nodes and edges without times wait for the clock too, so the graph is the same whichever feed is faster. |
| [feeds-together](feeds-together.md) | Feeds cost the trainers two fifths of their rate, by needless look-ups and an epoch for each write. |
| [serving-u](serving-u.md) | Where the servers' time goes in a typed and timed batch, what was cut, and what stands in the way. |
| [flat-picks](flat-picks.md) | A block's picks are one flat list, a trainer's cores get their connections, and what gained nothing in the transport. |
| [short-times](short-times.md) | A draw's times travel short, new connections use tables, and what else a read could still spare. |
| [speed-of-level-3](speed-of-level-3.md) | What the next five changes gave together, what was checked, and which target was missed. |
| [runs-and-rows](runs-and-rows.md) | A read of the past searches stripes and segments alike, and rows are prefetched as they are copied. |
| [trainer-passes](trainer-passes.md) | The trainer's passes over a batch's nodes and edges, and which orders of a request were tried. |
| [tail](tail.md) | Large rounds choose their replicas late, a slow rank is relieved at once, and a full cluster's job does not queue. |
| [coded-exponents](coded-exponents.md) | Fewer bytes for a batch of 8-bit rows: a short code for exponents, packed requests, and full packets. |
| [room-for-past-rows](room-for-past-rows.md) | Which past rows a cache should keep: a favoured group, and a place for each popular node and day. |
| [cheap-epochs](cheap-epochs.md) | Feeds' writes wait for no timer and ask for no count. An epoch's CPU is spread over calls and wake-ups. |
| [fixed-costs](fixed-costs.md) | Sealing and merging cost in proportion to the entries that they move. |
| [lagging-feeds](lagging-feeds.md) | One index of what waits for the clock serves every epoch, so a feed that lags or stops costs the trainers little. |
| [wrong-times](wrong-times.md) | Times from the future or in another unit are refused by default. |
| [ingest-by-rule](ingest-by-rule.md) | An ingest refuses what it would have to guess, and only an import makes a graph of an export. |
| [sorted-ingest](sorted-ingest.md) | An ingest sorts each run's new files, and remembers each file by its digest so that it may be deleted. |
| [loader](loader.md) | How a loader fetches ahead, how far, and how it never goes back. |
| [read-kernels](read-kernels.md), [read-path](read-path.md) | The inner loops, and where a batch's CPU goes. |
| [bytes](bytes.md) | Where a batch's bytes go, and why few more can be saved. |
| [narrow-rows](narrow-rows.md) | The servers convert rows to 16 or 8 bits as they gather them. |
| [packing](packing.md) | Rows cross the network without the values that are usual in their columns. |
| [row-path](row-path.md) | Prefetching on the servers, look-ups in the cache, and one round for all groups. |
| [halos](halos.md), [shared-randomness](shared-randomness.md) | Two ways to save bytes that were built, measured and removed. |
| [where-the-time-goes](where-the-time-goes.md) | What bounds the import and the batch on separate machines. |
| [full-size](full-size.md) | What showed only with 64 servers and 200 trainers. |

| loading and operating | decided |
| --- | --- |
| [partitioner](partitioner.md) | A multilevel partitioner that streams the edges. |
| [import](import.md) | Every step of an import is a pure function, so that it can be resumed and split. |
| [types](types.md) | Many types in one partition, one call for a hop along all relations, and edges without times in a graph that has them. |
| [feature-groups](feature-groups.md) | Groups that are added to a live graph, cost nothing until written, and can be given their past. |
| [staged-import](staged-import.md) | An import is stages of tasks on shards of the nodes, so that the servers' machines can share it. |
| [import-at-full-size](import-at-full-size.md) | String ids are spread over the shards too, and where the time of importing 40 billion edges goes. |
| [import-tail](import-tail.md) | Any worker of an import can take or repeat a task, so a slow machine holds nobody up. |
| [import-cut-at-full-size](import-cut-at-full-size.md) | Why 255 partitions cut more edges, and how large graphs are clustered. |
| [added-types](added-types.md) | Types and relations that are added to a live graph, and what a running job sees of them. |
| [typed-import](typed-import.md) | Types and groups on the way in and out: one partitioning, a table for each group, and one form of batch in Python. |
| [string-ids](string-ids.md) | String ids that can never collide, kept as the rows of a companion graph. |
| [inputs](inputs.md) | CSV, data frames and casts: no value changes unless the user asks. |
| [export-and-ingest](export-and-ingest.md) | An export reads as a trainer does, and an ingest keeps its place in the catalog. |
| [forks](forks.md) | When two histories meet, one gives way only if it loses nothing. Otherwise both stop. |
| [swaps](swaps.md) | A swap or a drop is refused unless bookmarks prove that no write is lost. |
| [history](history.md) | A restore begins a new history, and clients, caches and replicas all check which one they are in. |
| [write-keys](write-keys.md) | The keys of an hour's writes, in segments that are saved once. |
| [named-graphs](named-graphs.md) | Each graph has a whole catalog of its own. |
| [backups](backups.md) | A backup is a checkpoint now and then and the writes between, and a restore is an import. |
| [upgrades](upgrades.md) | One version for all formats, raised only by an operator. |
| [levels](levels.md) | Features within format 15 are used only once every server has them. |
| [weights](weights.md) | A draw by weight searches exact running sums, so it replays however a list is stored. |
| [removing](removing.md) | A removed entry stays, and draws pass over it. A removal that is ahead of the clock is kept by ids. |
| [erasing](erasing.md) | An erased node is hidden at once, and its files are then written again under new names. |
| [last-release-only](last-release-only.md) | Programs need format 14, an older cluster is raised to it, and frozen folders stand in for old releases. |
| [security](security.md) | One certificate, random tokens, and what was fuzzed. |
| [monitoring](monitoring.md) | What is worth waking someone for. |
| [less-code](less-code.md) | The source has almost no repeated or unused code, and did not shrink. |
| [checks-of-format-15](checks-of-format-15.md) | What the recorder, the testers and the review's scripts showed at format 15. |
| [checks-of-level-2](checks-of-level-2.md) | The same for the release with added types, with the audit and the fault campaigns. |
| [checks-of-level-3](checks-of-level-3.md) | What was checked of the fixes at level 3, what failed, and what is left. |
| [tests-of-level-3](tests-of-level-3.md) | A review of every change that those fixes made to existing tests. |
| [tests-of-speed](tests-of-speed.md) | The same for the work on speed that followed. |
| [last-checks](last-checks.md) | What the long checks showed at format 14, and which leads are left. |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes since format 12 cost in speed. |
| [ci](ci.md) | CI builds side by side, and runs one pool of tests. |
| [wheel](wheel.md) | One wheel holds both the package and the command. |

| evidence | tells |
| --- | --- |
| [oracle](oracle.md) | How every batch of a benchmark is checked. |
| [bench-of-u](bench-of-u.md) | The benchmark runs types and times together, with feeds, and reports the CPU of a batch. |
| [plan-of-u](plan-of-u.md) | `shoal plan` did not know a batch as of a time, and was five times too high. |
| [checker](checker.md) | How faults are inflicted and judged, and the bugs that this found. |
| [typed-check](typed-check.md) | Types and groups are checked by the same load and judge, and the three bugs that this found. |
| [audit](audit.md) | What independent audits of the promises found. |
| [time-model](time-model.md) | A model of time from the documents alone, and what it found. |
| [promises](promises.md) | How each place was settled where the documents promised less than the brief, or disagreed. |
| [bugs](bugs/README.md) | Every known bug, as fixed, open or shown impossible, with a file for each that has been worked on. |
