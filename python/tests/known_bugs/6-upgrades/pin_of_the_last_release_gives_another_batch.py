"""A pin from format 12 can give another batch with this release. A node that a batch reaches before it exists had its neighbors in a relation without times, and now has none.
Cause: The client applies the rule that no node has neighbors before it exists to every epoch.
`control` leaves the trigger out."""
from _operators import *

use(12); c = Cluster(23614, 1)
OLD = {"PYTHONPATH": os.environ["SHOAL_FORMAT_12"] + "/python"}
def py(release, code): return subprocess.run([sys.executable, "-Bc", f"import shoal; A = {c.address!r}; PAYS, USES = ('account', 'pays', 'shop'), ('account', 'uses', 'device')\n{code}"], env=os.environ | release, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
py(OLD, f"""g = shoal.import_graph(A, dict(account=dict(id=[1, 2], t=[{0 if CONTROL else 50}, 0], x=[1.0, 2.0])), {{PAYS: dict(src=[2], dst=[1], t=[5]), USES: dict(src=[1], dst=[9])}}, time="t")
g.write(edges={{PAYS: dict(src=[1], dst=[1], time=[10])}}); g.snapshot().pin("p")""")
read = "print(shoal.connect(A).snapshot('p').sample(('shop', [1]), [5, 5], seed=1, input_time=[20])['device'].n_id.tolist())"
old, new = py(OLD, read), py({}, read)
verdict(old != new, f"the pin's batch has the devices {old} with the last release, and {new} with this one")
