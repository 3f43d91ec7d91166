"""A script loads a state from step 6 of 10, trains for one batch, and calls `set_epoch` with that pass's number to begin it afresh. It gets only the rest of the pass, with no error,
since a look after a resume makes the same calls. `control` trains for two batches. Right: a whole pass, or an error."""
from _common import *
from _clients import *
import itertools, shoal
c = Cluster(27247, 1); c.generate(100, 300, 2); g = shoal.connect(c.address, timeout=30)
first, second = (shoal.Loader(g, [2], list(range(40)), batch_size=4) for _ in range(2))
list(itertools.islice(first, 6)); second.load_state_dict(first.state_dict()); list(itertools.islice(second, 2 if CONTROL else 1))
got = attempt(lambda: second.set_epoch(0) or len(list(second)))
verdict(got == 4, f"of a pass of 10 steps, the loop had {got}")
