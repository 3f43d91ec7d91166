"""A loader's batch does not fail because its own process has stood still."""

import signal
import subprocess
import sys
import time

TRAINER = """
import sys, numpy, shoal
graph = shoal.connect(sys.argv[1], timeout=60)
seeds = numpy.concatenate(list(graph.ids()))
while True:
    for _ in shoal.Loader(graph, [15, 10, 5], seeds, batch_size=64, timeout=3, prefetch=4):
        print(flush=True)
"""


def test_a_loader_outlasts_a_pause_of_its_process(servers):
    cluster = servers(1).up().load()
    command = [sys.executable, "-W", "ignore", "-c", TRAINER, cluster.address]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as trainer:
        try:
            for _ in range(2):
                assert len(trainer.stdout.read(40)) == 40
                trainer.send_signal(signal.SIGSTOP)
                time.sleep(3.5)
                trainer.send_signal(signal.SIGCONT)
            assert len(trainer.stdout.read(100)) == 100
        finally:
            trainer.kill()
