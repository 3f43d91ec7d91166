"""A script calls `set_epoch` once, and then trains in two loops of one batch each. Both get the same batch, with no error,
since two looks make the same calls. `control` trains for two batches in each. Right: another batch, or an error."""
from _common import *
from _clients import *
import itertools, shoal
c = Cluster(27247, 1); c.generate(100, 300, 2); g = shoal.connect(c.address, timeout=30)
loader = shoal.Loader(g, [2], list(range(40)), batch_size=4, shuffle=True); loader.set_epoch(0)
def loop(): return [it.input_id.tolist() for it in itertools.islice(loader, 2 if CONTROL else 1)]
first, second = loop(), attempt(loop)
verdict(first == second, f"the loops had {first} and {second}")
