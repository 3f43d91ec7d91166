# Servers that held nothing of a graph gave turns without limit

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With five spare servers, 48 trainers got no batch, where four had got eight a second.

**Cause.** A server without a call took the holders of its turns for frozen, and added one twice a second.

**Fix.** [One server gives all turns](../turns.md#one-giver). A holder says twice a second that it is alive, and loses its turn only after 1.5 s of silence, or at its timeout.

**Test.** `cli/turns.rs::an_idle_server_adds_no_turns` and `a_frozen_trainer_loses_its_turn`.

**Cost.** A frozen client of the last release keeps its turn until its timeout, and for at most 20 s. If that is the server's only turn, the loaders that ask there wait as long.
