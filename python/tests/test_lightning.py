"""Lightning needs no change to a script: a resumed run trains as if it had never stopped."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import lightning
import pytest
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from torch.utils.data import DistributedSampler

import shoal
from cluster import free_ports
from shoal.torch import NeighborLoader

STEPS, PASSES = 8, 3


class Model(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.weight, self.steps = torch.nn.Parameter(torch.ones(1)), []

    def training_step(self, data: Any, _: int) -> torch.Tensor:
        batches = data if isinstance(data, list) else [data]
        self.steps.append([self.current_epoch, *(it.input_id.item() for it in batches)])
        return self.weight.sum()

    def validation_step(self, data: Any, _: int) -> None:
        pass

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return torch.optim.SGD(self.parameters(), 0.1)


def settings(ranks: int) -> dict[str, Any]:
    quiet = {"logger": False, "enable_progress_bar": False, "enable_model_summary": False}
    where = {"accelerator": "cpu", "devices": ranks, "strategy": "ddp" if ranks > 1 else "auto"}
    return quiet | where


def check_every_checkpoint(address: str, seeds: list[int], folder: Path, **options: Any) -> None:
    graph, ranks = shoal.connect(address, timeout=60), len(seeds) // STEPS

    def fit(name: str, every: int | None, limit: int, resume: Path | None = None) -> list[Any]:
        saver = ModelCheckpoint(folder / name, "{step}", save_top_k=-1, every_n_train_steps=every)
        trainer = lightning.Trainer(
            max_epochs=PASSES, limit_train_batches=limit, callbacks=[saver], **settings(ranks)
        )
        loaders = [NeighborLoader(graph, [1], seeds, shuffle=True, **options) for _ in range(2)]
        trainer.fit(model := Model(), *loaders, ckpt_path=resume)
        return model.steps

    for every, limit in [(1, STEPS), (None, STEPS), (1, 2), (None, 2), (None, 5)]:
        whole = fit(name := f"{every}-{limit}", every, limit)
        orders = [tuple(at for number, at in whole if number == it) for it in range(PASSES)]
        assert [len(set(order)) for order in orders] == [limit] * PASSES
        assert len(set(orders)) == PASSES
        for step in range(limit, 2 * limit + 1, every or limit):
            rest = fit(f"{name}-{step}", every, limit, folder / name / f"step={step}.ckpt")
            assert rest == whole[step:], (every, limit, step)


def check_uneven_runs(address: str, seeds: list[int], folder: Path) -> None:
    """Resumes with a second, shorter loader, with a `DistributedSampler`, and after `max_steps`."""
    graph, ranks = shoal.connect(address, timeout=60), len(seeds) // STEPS

    def two() -> Any:
        return [NeighborLoader(graph, [1], it, shuffle=True) for it in (seeds, seeds[: 3 * ranks])]

    def sampled() -> Any:
        rank = int(os.environ.get("LOCAL_RANK", 0))
        return NeighborLoader(graph, [1], seeds, sampler=DistributedSampler(seeds, ranks, rank))

    def fit(make: Any, name: str, steps: int, every: int | None, resume: str = "") -> list[Any]:
        own = folder / make.__name__
        saver = ModelCheckpoint(own / name, "{step}", save_top_k=-1, every_n_train_steps=every)
        trainer = lightning.Trainer(max_steps=steps, callbacks=[saver], **settings(ranks))
        trainer.fit(model := Model(), make(), ckpt_path=own / resume if resume else None)
        return [step[1:] for step in model.steps]

    for make in (two, sampled):
        whole = fit(make, "whole", 2 * STEPS, 1)
        assert len(whole) == 2 * STEPS
        for step in range(1, STEPS + 4):
            assert fit(make, "rest", 2 * STEPS, 1, f"whole/step={step}.ckpt") == whole[step:], step
        fit(make, "cut", 5, None)
        assert fit(make, "rest", STEPS, None, "cut/step=5.ckpt") == whole[5:STEPS]
        fit(make, "end", STEPS, None)
        assert fit(make, "rest", 2 * STEPS, None, f"end/step={STEPS}.ckpt") == whole[STEPS:]


@pytest.mark.filterwarnings("ignore")
def test_uneven_runs_of_one_process(cluster, reference, tmp_path):
    check_uneven_runs(cluster.address, reference.ids[:STEPS].tolist(), tmp_path)


@pytest.mark.filterwarnings("ignore")
def test_a_short_loader_repeats_no_pass_in_a_later_epoch(cluster, reference):
    graph, seeds = cluster.connect(), []

    def note(data: Any) -> Any:
        seeds.append(data.seed)
        return data

    short = NeighborLoader(graph, [1], reference.ids[:2], transform=note)
    trainer = lightning.Trainer(max_epochs=PASSES, enable_checkpointing=False, **settings(1))
    trainer.fit(Model(), [NeighborLoader(graph, [1], reference.ids[:STEPS]), short])
    assert len(set(seeds)) == len(seeds) == STEPS * PASSES


@pytest.mark.filterwarnings("ignore")
def test_one_process(cluster, reference, tmp_path):
    check_every_checkpoint(cluster.address, reference.ids[:STEPS].tolist(), tmp_path)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("validates", [False, True])
@pytest.mark.parametrize("limit", [STEPS, 4])
def test_a_resumed_run_resumes_again(cluster, reference, tmp_path, validates, limit):
    graph, seeds = cluster.connect(), reference.ids[:STEPS]

    def fit(name: str, resume: Path | None = None) -> list[Any]:
        saver = ModelCheckpoint(tmp_path / name, "{step}", save_top_k=-1, every_n_train_steps=1)
        options = {"max_epochs": 4, "limit_train_batches": limit, "callbacks": [saver]}
        loaders = [NeighborLoader(graph, [1], seeds, shuffle=True) for _ in range(1 + validates)]
        lightning.Trainer(**options, **settings(1)).fit(
            model := Model(), *loaders, ckpt_path=resume
        )
        return model.steps

    whole = fit("whole")
    for stride in (1, limit - 1, limit):
        last = "whole"
        for step in [*range(stride, 3 * limit, stride), 3 * limit + 2]:
            resume, last = tmp_path / last / f"step={step}.ckpt", f"{stride}-{step}"
            assert fit(last, resume) == whole[step:], (stride, step)


@pytest.mark.filterwarnings("ignore")
def test_a_run_over_all_nodes_resumes_after_new_ones(start_cluster, tmp_path):
    graph = shoal.import_graph(start_cluster(1).address, {"id": range(4)}, {"src": [0], "dst": [1]})

    def fit(name: str, resume: Path | None = None, every: int | None = 1) -> list[Any]:
        saver = ModelCheckpoint(tmp_path / name, "{step}", save_top_k=-1, every_n_train_steps=every)
        trainer = lightning.Trainer(max_epochs=PASSES, callbacks=[saver], **settings(1))
        trainer.fit(model := Model(), NeighborLoader(graph, [1], shuffle=True), ckpt_path=resume)
        return model.steps

    def check(steps: list[Any], first: int) -> None:
        passes = [sorted(at for number, at in steps if number == it) for it in range(PASSES)]
        assert passes == [[*range(first)], [*range(6)], [*range(6)]]

    whole = fit("whole")
    assert fit("ends", every=None) == whole
    graph.write(src=[4], dst=[5], create_missing=True)
    for step, first in enumerate([6, 6, 6, 4], 1):
        check(whole[:step] + fit(str(step), tmp_path / "whole" / f"step={step}.ckpt"), first)
    check(whole[:4] + fit("rest", tmp_path / "ends" / "step=4.ckpt"), 4)


@pytest.mark.parametrize("kind", ["plain", "balanced", "uneven"])
def test_two_ranks(cluster, reference, tmp_path, kind):
    given = [cluster.address, reference.ids[: 2 * STEPS].tolist(), str(tmp_path), kind]
    environment = os.environ | {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(free_ports(1))}
    subprocess.run([sys.executable, __file__, json.dumps(given)], env=environment, check=True)


if __name__ == "__main__":  # Lightning starts the second rank by running this file again.
    address, seeds, folder, kind = json.loads(sys.argv[1])
    if kind == "uneven":
        check_uneven_runs(address, seeds, Path(folder))
    else:
        check_every_checkpoint(address, seeds, Path(folder), balance=kind == "balanced")
