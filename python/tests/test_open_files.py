"""A trainer's limit on open files, which a large cluster's connections would pass."""

import subprocess
import sys

import pytest

TRAINER = """
import resource, sys
import shoal

resource.setrlimit(resource.RLIMIT_NOFILE, (int(sys.argv[2]), int(sys.argv[3])))
graph = shoal.connect(sys.argv[1], same_host=False, cache_bytes=0)
graph.sample([int(sys.argv[4])], [2, 2])
print(*resource.getrlimit(resource.RLIMIT_NOFILE))
"""


@pytest.mark.parametrize(("soft", "hard", "raised"), [(16, 99, 18), (16, 17, 17), (64, 99, 64)])
def test_the_soft_limit_is_raised_only_as_needed(cluster, reference, soft, hard, raised):
    arguments = map(str, [cluster.address, soft, hard, reference.ids[0]])
    said = subprocess.check_output([sys.executable, "-c", TRAINER, *arguments], text=True)
    assert said.split() == [str(raised), str(hard)]
