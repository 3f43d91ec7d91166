"""The rule: "An export is the whole graph. Its copy gives the same answers as the original ... It also takes every later write in the same way." N4.
A graph's group x has been dropped. Its copy has an x of no columns: a default read gives an empty matrix where the original raises, and add_features("x") is refused.
Cause: the first table of a type always makes a group x (source/tables/nodes.rs), and Contents leaves out groups without bytes, so the copy also gets the proof.
Severity: low. With `control` x is not dropped, and both refuse."""
from _operators import *
import shoal, warnings
warnings.simplefilter("ignore")
c = Cluster(23417, 1); old = shoal.import_graph(c.address, {"id": [1, 2], "time": [0, 0], "x": np.zeros((2, 1), "f4")}, {"src": [1], "dst": [2], "time": [4]}, time="time")
old.add_features("risk", dim=1); CONTROL or old.drop_features("x")
must(c, "import", "--graph", "next", *export(c)); new = shoal.connect(c.address, graph="next")
def attempt(call):
    try: return call()
    except shoal.InvalidArgument as error: return type(error).__name__
a, b = [(it.feature_names, attempt(lambda: it.sample([1], [1]).x.shape), attempt(lambda: it.add_features("x", dim=2) and "added")) for it in (old, new)]
verdict(a != b, f"names, a default read and add_features('x'): the original {a}, the copy {b}")
