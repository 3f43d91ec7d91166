# A crowd made servers close the connections of working clients

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `faults::threads_descriptors_and_name_servers_fail` failed 4 times in 46. With 600 idle readers and 512 descriptors on a busy core, reads of connected clients missed their 3 s.

**Cause.** The connection that had been idle longest was closed, however briefly that was, and a crowd turns the whole line over in milliseconds. The client's new connection then waited behind the crowd. As root, the read threads also ran at nice +5 beside writes at -10, so any other program had three times their share.

**Fix.** `reads/connections.rs` ranks idle connections by a credit that each read earns, so the crowd displaces itself. A connection is in the line from its admission, before a read thread has seen it. A newcomer is woken when a connection closes. Where writes got nice -10, read threads stay at 0.

A fixed grace was rejected: with more busy clients than descriptors, nobody could enter. Two classes (has read, has not) were rejected too: a crowd that reads once defeats them, and a connection unused for minutes would outrank a new client.

**Test.** `crowds::a_crowd_does_not_displace_a_client_that_is_reading`.

**Cost.** One small allocation and an ordered map for each call. As root, reads take more of a core that they share with a trainer.
