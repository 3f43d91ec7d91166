"""A graph depends on its records alone, and its past never changes.

`SHOAL_SEEDS=100..2100` plays other seeds. Those with the same options share their graphs.
"""

import numpy as np
import pytest

import shoal
import streams
from streams import (
    FEEDS,
    PAYS,
    SEEDS,
    Options,
    Stream,
    contents,
    fit_one_write,
    interleaved,
    write,
    writes_of_a_feed,
)

pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")


@pytest.fixture(params=[False, True], ids=["keeping_idle", "dropping_idle"])
def games(request):
    """Each seed's stream, with two graphs that have been the same so far."""

    def play(address):
        pairs = {}
        for seed in SEEDS:
            if (options := Options.of(seed)).drops_idle == request.param:
                if options not in pairs:
                    pairs[options] = [options.load(address, f"{name}{seed}") for name in "gh"]
                print(f"seed {seed}: {options}")
                stream = Stream(seed)
                for graph in pairs[options]:
                    write(graph, [streams.Edge(PAYS, 0, 0, stream.start)])
                yield stream, *pairs[options]

    with shoal.local(1) as cluster:
        yield play(cluster.address)


def test_feeds_give_the_same_graph_in_any_interleaving(games):
    for stream, *graphs in games:
        feeds = [list(writes_of_a_feed(stream, number)) for number in range(len(FEEDS))]
        del feeds[0][stream.dice.randrange(1, len(feeds[0])) :]
        for graph in graphs:
            graph.set_feeds(FEEDS, idle_after="1h")
            assert not np.any([write(graph, *it) for it in interleaved(stream, feeds)])
        end = stream.start + 66
        waiting = contents(graphs[0], stream.start, end)
        assert waiting == contents(graphs[1], stream.start, end)

        for graph in graphs:
            graph.set_feeds([])
        stored = contents(graphs[0], stream.start, end)
        assert stored == contents(graphs[1], stream.start, end)
        past = [key for key in stored if isinstance(key, tuple) and key[2] is not None]
        assert {key: waiting[key] for key in past} == {key: stored[key] for key in past}


def test_records_give_the_same_graph_together_and_one_by_one(games):
    for stream, together, alone in games:
        feed = stream.dice.choice([None, "a"])
        stream.has_feeds, least = bool(feed), max(0, 60 - stream.most_lead)
        ahead = [stream.edge(stream.start + stream.dice.randrange(least, 30), [PAYS])]
        for graph in together, alone:
            graph.set_feeds(["a", "b"] if feed else [])
            write(graph, [ahead[0]._replace(time=stream.start)], feed)
            write(graph, ahead, feed and "b")
        times = sorted(stream.start + stream.dice.randrange(60) for _ in range(40))
        sequences = [[]]
        for record in map(stream.record, times):
            if not fit_one_write([*sequences[-1], record]):
                sequences.append([])
            sequences[-1].append(record)
        for records in sequences:
            counts = write(together, records, feed, is_sequence=True)
            assert all(counts == sum(write(alone, [record], feed) for record in records))
        end = stream.start + 66
        assert contents(together, stream.start, end) == contents(alone, stream.start, end)
        for graph in together, alone:
            graph.set_feeds([])


def test_no_write_changes_a_batch_from_before_the_clock_or_an_earlier_epoch(games):
    for stream, graph, _ in games:
        stream.has_feeds = stream.chance(0.7)
        graph.set_feeds(FEEDS[:2] * stream.has_feeds, idle_after="1h")
        reached, past, epochs = dict.fromkeys([*FEEDS[:2], None], stream.start), {}, []
        for count in range(1, 49):
            feed = stream.dice.choice(list(reached))
            reached[feed] += stream.dice.randrange(8)
            reached[feed] = min(reached[feed], graph.clock + stream.most_lead)
            lateness = stream.dice.randrange(12) * stream.chance(0.2)
            write(graph, [stream.record(max(stream.start, reached[feed] - lateness))], feed)
            if count % 8 == 0:
                times = streams.readable(graph, range(stream.start, graph.clock))
                now = streams.batches(graph, stream.start, times, [2, 2])
                if past:
                    seen = {key for key in now if key[2] <= max(it[2] for it in past)}
                    assert {key: now[key] for key in seen} == {key: past.get(key) for key in seen}
                past |= now
            if count % 20 == 0:
                epochs.append((graph.snapshot(), contents(graph, stream.start, stream.start + 90)))
        graph.set_feeds([])
        for snapshot, then in epochs:
            assert contents(snapshot, stream.start, stream.start + 90) == then
