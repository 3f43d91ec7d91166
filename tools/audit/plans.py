"""What each scenario consists of: its cluster, its clients and its faults."""

import os
from pathlib import Path

RETENTION = 15
CAST = [
    ("writer0", "writer", "shared"),
    ("writer1", "writer", "local"),
    ("writer2", "writer", "cache"),
    ("cache", "reader", "cache"),
    ("tiny", "reader", "tiny"),
    ("shared", "reader", "shared"),
    ("local", "reader", "local"),
    ("newcomer", "newcomer", "bare"),
    ("historian", "historian", "shared"),
    ("loader", "loader", "cache"),
]
YOUTH = [
    ("rewriter", "rewriter", "bare"),
    ("young-private", "young", "cache"),
    ("young-tiny", "young", "tiny"),
    ("young-shared0", "young", "roomy"),
    ("young-shared1", "young", "roomy"),
]
SWARM = [
    ("swarm0", "swarm", "roomy"),
    ("swarm1", "swarm", "local"),
    ("wire", "wire", "bare"),
    ("cache", "reader", "cache"),
    ("local", "reader", "local"),
    ("newcomer", "newcomer", "bare"),
    *YOUTH,
]
GLUTTONS = [
    ("writer0", "writer", "roomy"),
    ("rewriter", "rewriter", "bare"),
    ("private", "glutton", "cache"),
    ("bare", "glutton", "bare"),
    ("shared0", "glutton", "roomy"),
    ("shared1", "glutton", "roomy"),
    ("local", "glutton", "local"),
]
CHURN = [
    ("churner0", "churner", "bare"),
    ("churner1", "churner", "local"),
    ("scan-bare", "scanner", "bare"),
    ("scan-local", "scanner", "local"),
    ("scan-shared", "scanner", "roomy"),
    ("past-bare", "archivist", "bare"),
    ("past-local", "archivist", "local"),
    ("past-shared", "archivist", "roomy"),
    ("rewriter", "rewriter", "bare"),
    ("young", "young", "tiny"),
    ("newcomer", "newcomer", "bare"),
]
NEWS = [
    ("herald", "herald", "bare"),
    ("told-cache", "listener", "cache"),
    ("told-local", "listener", "local"),
]
HALF = {"dtype": "float16", "dim": 256}
SCENARIOS = {
    "processes": {
        "partitions": 5,
        "faults": "kill:leader pause:leader harm_clients stop restart_all two_gone:kill "
        "pause two_gone:pause wipe:leader harm_clients restart_all kill no_sync stutter",
    },
    "disks": {
        "partitions": 7,
        "spec": {"directed": True, **HALF},
        "heavy": True,
        "faults": "rollback:copy wipe rollback:image restart_all flip:running flip:stopped "
        "truncate:running truncate:stopped flip:running kill:leader",
    },
    "cuts": {
        "corrupt": True,
        "partitions": 5,
        "spec": {"merge": True},
        "cluster": {"routed": True},
        "faults": "cut:both cut:inbound no_catalog cut:outbound split cut:servers two_gone:cut "
        "flap cut:clients storm",
    },
    "traps": {
        "partitions": 4,
        "cluster": {"routed": True},
        "faults": "trap:wipe trap:image catalog_trap:wipe trap:copy catalog_trap:image "
        "replace_both",
    },
    "three": {
        "size": 3,
        "partitions": 2,
        "spec": {"directed": True, "merge": True},
        "cluster": {"routed": True},
        "faults": "trap:wipe cut:servers trap:image wipe:leader restart_all trap:copy storm",
    },
    "compaction": {
        "size": 4,
        "keys": True,
        "partitions": 2,
        "heavy": True,
        "faults": "flood wipe:leader rollback:image restart_all flip:running pause",
    },
    "replacement": {
        "size": 6,
        "partitions": 8,
        "spec": {"merge": True, **HALF},
        "heavy": True,
        "cluster": {"replace_after": 12, "tmpfs": True},
        "faults": "full_disk replace:timer replace:command drain join_and_remove restart_all",
    },
    "swarm": {
        "partitions": 6,
        "cast": SWARM,
        "faults": "kill:leader stop:leader pause:leader stutter:leader stop:leader kill "
        "wipe:leader pause rollback:image stop two_gone:pause restart_all pause:leader",
    },
    "swarm-cuts": {
        "partitions": 5,
        "spec": {"directed": True},
        "cluster": {"routed": True},
        "cast": SWARM,
        "faults": "cut:both cut:servers stop:leader cut:clients cut:outbound cut:inbound flap "
        "split trap:wipe storm",
    },
    "waves": {
        "partitions": 16,
        "spec": {"nodes": 80_000, "edges": 500_000, "dim": 256},
        "cast": GLUTTONS,
        "faults": "kill:leader stutter pause stop:leader flip:running two_gone:kill wipe "
        "harm_clients stutter",
    },
    "waves-cuts": {
        "partitions": 32,
        "spec": {"nodes": 25_000, "edges": 200_000, "dim": 2048, "dtype": "float16"},
        "cluster": {"routed": True},
        "cast": GLUTTONS,
        "faults": "cut:both flap cut:outbound kill cut:clients two_gone:cut storm",
    },
}
# Scenarios run in shifts, one for each of these tables (see `shift_of`). Those of one shift run at
# the same time, so a later shift does not slow down an earlier one.
LATER = {
    "churn": {
        "partitions": 3,
        "spec": {"nodes": 40_000, "edges": 100_000},
        "cast": CHURN + NEWS,
        "faults": "freeze_clients fold squeeze stutter rolling wipe:leader fold restart_all "
        "broken_copy flip:running pause:leader rollback:image freeze_clients",
    },
    "churn-three": {
        "size": 3,
        "partitions": 1,
        "spec": {"nodes": 20_000, "edges": 50_000, "directed": True, **HALF},
        "cast": CHURN,
        "faults": "fold:kill freeze_clients pause squeeze broken_copy fold restart_all rolling "
        "truncate:running stutter",
    },
    "churn-cuts": {
        # A dead catalog member can be replaced only if there is a sixth server.
        "size": 6,
        "partitions": 7,
        "spec": {"nodes": 30_000, "edges": 100_000, "merge": True, "dim": 25},
        "cluster": {"routed": True, "replace_after": 20},
        "cast": CHURN + NEWS,
        "faults": "cut:servers cut:both fold cut:clients cut:outbound replace:command cut:inbound "
        "flap trap:wipe outlive:cut storm",
    },
    "leaders": {
        "partitions": 5,
        "spec": {"directed": True},
        "cluster": {"routed": True},
        "cast": SWARM[:6] + NEWS,
        "faults": "cut:both cut:servers cut:servers cut:both cut:servers cut:inbound cut:servers "
        "cut:outbound cut:servers flap pause:leader cut:clients kill:leader flap",
    },
    "news": {
        "partitions": 5,
        "cast": [*NEWS, ("herald1", "herald", "local"), ("rewriter", "rewriter", "bare")],
        "faults": "rest absent:leader pause:leader absent pause absent pause:leader rolling",
    },
}
# With the short timer of "churn-cuts", one of two lost voters is replaced, which ends the outage.
LATER["churn-outage"] = {
    **LATER["churn-cuts"],
    "cluster": {"routed": True},
    "faults": "flap trap:wipe two_gone:cut",
}
TIMED = CAST[:7] + CAST[8:9]
WANDERERS = [*CAST[:7], ("roomy0", "reader", "roomy"), ("roomy1", "reader", "roomy")]
LAST = {
    "time": {
        "kind": "timed",
        "corrupt": True,
        "partitions": 5,
        "spec": {"step": 1, "dim": 32},
        "cluster": {"routed": True},
        "cast": TIMED,
        "faults": "kill:leader cut:servers wipe restart_all trap:image pause:leader two_gone:cut "
        "flip:running rolling storm",
    },
    "feeds": {
        "kind": "timed",
        "partitions": 3,
        "spec": {"step": 1, "window": 600, "idle": True, "dim": 16, "feeds": 6},
        "cast": TIMED,
        "faults": "kill:leader wipe restart_all pause:leader rolling",
    },
    "window": {
        "kind": "timed",
        "partitions": 3,
        "spec": {"step": 10, "window": 900, "directed": True},
        "heavy": True,
        "cast": TIMED,
        "faults": "pause:leader rollback:image absent restart_all wipe:leader no_descriptors "
        "short_memory two_gone:kill truncate:stopped rolling",
    },
    "idle-directed": {
        "kind": "timed",
        "partitions": 2,
        "spec": {"step": 1, "window": 600, "idle": True, "directed": True, "dim": 64},
        "cluster": {"routed": True},
        "cast": [*TIMED, ("writer3", "writer", "roomy"), ("writer4", "writer", "tiny")],
        "faults": "rest cut:servers absent trap:image restart_all flip:running wipe:leader storm",
    },
    "idle": {
        "corrupt": True,
        "kind": "timed",
        "partitions": 4,
        "spec": {"step": 7, "window": 600, "idle": True, "dim": 16},
        "cast": TIMED,
        "faults": "rest kill:leader wipe restart_all pause:leader absent rollback:copy restart_all "
        "stop:leader rest",
    },
    "turnover": {
        "kind": "timed",
        "partitions": 3,
        "spec": {"step": 5, "window": 600, "idle": True, "dim": 16},
        "cast": [*TIMED, ("founder", "founder", "bare")],
        "faults": "rest rest rest rest kill:leader wipe rest restart_all rest",
    },
    "restores": {
        "kind": "histories",
        "corrupt": True,
        "partitions": 3,
        "cast": WANDERERS,
        "faults": "put_back:copy put_back:image declare lose_majority:wipe reimport:swap "
        "lose_majority:copy declare:absent reimport:drop put_back:image:3",
    },
    "restores-three": {
        "kind": "histories",
        "size": 3,
        "partitions": 2,
        "spec": {"directed": True},
        "cast": WANDERERS,
        "faults": "lose_majority:wipe reimport:drop put_back:image reimport:cluster "
        "lose_majority:copy put_back:copy put_back:image declare put_back:image:3",
    },
    "stragglers": {
        "kind": "histories",
        "partitions": 5,
        "cast": WANDERERS,
        "faults": "straggler:copy declare:crash straggler:image straggler:copy declare:crash "
        "straggler:image straggler:copy:3 straggler:image:3",
    },
    "exhaustion": {
        "partitions": 5,
        "spec": {"nodes": 20_000, "edges": 100_000},
        "cluster": {"tmpfs": True},
        "heavy": True,
        "faults": "no_descriptors:leader no_threads:leader no_memory:leader full_disk short_memory "
        "starve_all:descriptors starve_all:threads starve_all:disk starve_all:memory restart_all",
    },
    "zones": {
        "size": 6,
        "partitions": 6,
        "cluster": {"routed": True, "zones": 3},
        "faults": "zone:kill zone:cut zone:pause zone:wipe zone:cut restart_all",
    },
}
RACERS = [
    ("racer0", "racer", "roomy"),
    ("racer1", "racer", "local"),
    ("wire", "racer", "bare"),
    ("writer0", "writer", "shared"),
    ("cache", "reader", "cache"),
    ("narrow-tiny", "narrow", "tiny"),
    ("narrow-shared", "narrow", "roomy"),
    ("repeater", "repeater", "roomy"),
]
HAULERS = [
    ("hauler0", "hauler", "bare"),
    ("hauler1", "hauler", "local"),
    ("nibbler", "nibbler", "bare"),
    ("wire", "nibbler", "bare"),
    ("writer0", "writer", "shared"),
    ("writer1", "writer", "cache"),
    ("repeater", "repeater", "local"),
]
RACES = {
    "races": {
        "kind": "races",
        "corrupt": True,
        "partitions": 5,
        "spec": {"step": 7, "window": 600, "idle": True, "dim": 64},
        "cluster": {"routed": True},
        "cast": RACERS,
        "faults": "kill:leader cut:servers round_trip pause:leader wipe restart_all trap:image "
        "flap round_trip storm",
    },
    "races-kept": {
        "kind": "races",
        "partitions": 4,
        "spec": {"step": 1, "directed": True, "dim": 128},
        "cast": RACERS,
        "faults": "round_trip pause:leader rollback:image two_gone:kill restart_all wipe:leader "
        "round_trip",
    },
    "large": {
        "kind": "races",
        "partitions": 6,
        "spec": {"step": 1, "window": 600, "idle": True, "dim": 16},
        "cluster": {"routed": True},
        "cast": HAULERS,
        "faults": "rest kill:leader cut:servers wipe round_trip pause:leader restart_all storm",
    },
    "large-directed": {
        "kind": "races",
        "partitions": 3,
        "spec": {"step": 10, "window": 600, "idle": True, "directed": True, "dim": 32},
        "cast": HAULERS,
        "faults": "absent:leader round_trip rollback:image two_gone:pause restart_all round_trip",
    },
    "undeclared": {
        "kind": "histories",
        "partitions": 5,
        "cast": WANDERERS,
        "faults": "undeclared undeclared:3 undeclared:1",
    },
    "undeclared-again": {
        "kind": "histories",
        "partitions": 5,
        "cast": WANDERERS,
        "faults": "undeclared undeclared:3 undeclared",
    },
}
CONSUMERS = {
    "consumers": {
        "kind": "consumers",
        "corrupt": True,
        "partitions": 5,
        "cluster": {"routed": True},
        "cast": [("hasty0", "hasty", "bare"), ("hasty1", "hasty", "local"), *CAST[2:4]],
        # The losses of a majority come first, so that a refused write has a minute to appear.
        "faults": "two_gone:pause two_gone:kill pause_catalog no_catalog two_gone:cut split "
        "restart_all kill:leader crash_consumers pause:leader kill pause crash_consumers "
        "kill:leader pause:leader",
    },
}
READERS = {
    "readers": {
        "size": 12,
        "partitions": 4,
        "cluster": {"routed": True},
        "faults": "cut:servers:reader rollback:image:reader trap:wipe pause:reader wipe:reader "
        "two_gone:cut kill:leader cut:inbound:reader no_catalog trap:image restart_all storm",
    },
    "readers-time": {
        "kind": "timed",
        "size": 12,
        "partitions": 4,
        "spec": {"step": 1, "window": 600, "idle": True, "dim": 16, "feeds": 6},
        "cluster": {"routed": True},
        "cast": TIMED,
        "faults": "cut:servers:reader absent:reader wipe:leader rollback:image:reader trap:image "
        "two_gone:kill restart_all storm",
    },
    "readers-restores": {
        "kind": "histories",
        "size": 9,
        "partitions": 3,
        "cast": WANDERERS,
        "faults": "put_back:copy undeclared straggler:image put_back:image declare reimport:swap",
    },
    "repairs": {
        # With this timer, one of two lost voters is replaced after 3 s.
        "size": 12,
        "partitions": 4,
        "cluster": {"routed": True, "replace_after": 300},
        "faults": "outlive:kill outlive:cut trap:wipe outlive:pause replace_both trap:image "
        "outlive:cut storm",
    },
    "readers-traps": {
        "size": 10,
        "partitions": 7,
        "cluster": {"routed": True, "replace_after": 300},
        "faults": "readers_trap:kill outlive:servers readers_trap:wipe readers_trap:image "
        "outlive:servers readers_trap:kill readers_trap:copy",
    },
    "types": {
        "kind": "typed",
        "corrupt": True,
        "size": 7,
        "partitions": 3,
        "spec": {"dim": 32},
        "cluster": {"routed": True},
        "cast": CAST[:-1] + YOUTH[:2],
        "faults": "kill:leader wipe trap:image restart_all two_gone:kill rollback:image "
        "flip:running flood cut:servers wipe:reader storm",
    },
    "sealed": {
        "kind": "timed",
        "partitions": 2,
        "spec": {"step": 200, "window": 6000, "dim": 512},
        "cast": [*TIMED, ("sealer", "sealer", "bare")],
        "faults": "rest sealed:running wipe restart_all sealed:stopped rollback:image broken_copy "
        "kill:leader sealed:running rolling",
    },
}
RELAYS = {
    "relays": {
        "size": 36,
        "partitions": 36,
        "cluster": {"routed": True},
        "cast": CAST + SWARM[:1],
        "faults": "pause kill:leader cut:servers:any cut:outbound:any trap:wipe two_gone:pause "
        "wipe stutter rollback:image storm restart_all",
    },
}
BATCHERS = [
    *CAST[:2],
    ("rewriter", "rewriter", "bare"),
    *(
        (f"batch-{settings}", "batcher", settings)
        for settings in ("bare", "cache", "roomy", "local")
    ),
]
TOLD = {"tellers": True, "cluster": {"routed": True}, "cast": BATCHERS, "spec": {"dim": 32}}
BATCHES = {
    "tellers": {
        **TOLD,
        "size": 9,
        "partitions": 3,
        "faults": "hide_voters:clients blinks:pause two_gone:cut trap:image hide_voters:servers "
        "trap:wipe two_gone:kill pause:reader restart_all",
    },
    "tellers-one": {
        **TOLD,
        "size": 9,
        "partitions": 1,
        "cluster": {"routed": True, "replace_after": 300},
        "faults": "hide_voters:clients outlive:pause trap:image outlive:servers "
        "rollback:image:reader outlive:kill trap:copy storm",
    },
    "tellers-tree": {
        **TOLD,
        "size": 36,
        "partitions": 3,
        "faults": "hide_voters:clients blinks:cut two_gone:pause trap:image blinks:pause storm",
    },
    "packed": {
        "partitions": 4,
        "spec": {"nodes": 15_000, "edges": 60_000, "dim": 301, "usual": True},
        "cluster": {"routed": True},
        "cast": GLUTTONS,
        "faults": "kill:leader flap stutter cut:outbound two_gone:pause wipe short_memory "
        "flip:running restart_all storm",
    },
    "eight-bits": {
        "keys": True,
        "partitions": 3,
        "spec": {"nodes": 15_000, "dim": 523, "dtype": "float8_e4m3fn", "usual": True},
        "cast": GLUTTONS,
        "faults": "kill:leader stutter rollback:image short_memory flip:stopped two_gone:kill "
        "restart_all wipe",
    },
}
LISTER, SEALER = ("lister", "lister", "bare"), ("sealer", "sealer", "bare")
GOVERNOR, FORERUNNER = ("governor", "governor", "bare"), ("forerunner", "forerunner", "roomy")
LONG = {
    "lists": {
        "kind": "timed",
        "partitions": 2,
        "spec": {"step": 1, "window": 4000, "dim": 128, "edges": 300_000},
        "cast": [*TIMED, LISTER, SEALER],
        "faults": "on_disk:pause sealed:running:segment wipe restart_all on_disk:kill "
        "rollback:image sealed:stopped on_disk:sealed:running:segment broken_copy "
        "sealed:stopped:segment rolling sealed_anew:segment sealed_anew:sealed-ends",
    },
    "rules": {
        "kind": "timed",
        "partitions": 1,
        "spec": {"step": 7, "window": 1500, "dim": 128, "edges": 150_000, "usual": True},
        "cluster": {"routed": True},
        "cast": [*TIMED, GOVERNOR, LISTER, SEALER],
        "faults": "kill:leader cut:servers on_disk:pause:leader wipe restart_all trap:image "
        "absent rolling storm sealed_anew:sealed",
    },
    "rules-feeds": {
        "kind": "timed",
        "partitions": 3,
        "spec": {"step": 1, "window": 600, "idle": True, "dim": 64, "feeds": 3},
        "cast": [*TIMED, GOVERNOR, FORERUNNER],
        "faults": "rest kill:leader wipe restart_all pause:leader rollback:image absent",
    },
    "unborn": {
        "kind": "timed",
        "partitions": 3,
        "spec": {"step": 1, "dim": 128, "feeds": 3, "usual": True},
        "cast": [*TIMED, FORERUNNER, ("forerunner1", "forerunner", "local"), SEALER],
        "faults": "rest kill:leader wipe short_memory restart_all sealed:running rolling "
        "sealed_anew:sealed-ends",
    },
}
# This needs the previous release, with its `bin/shoal` and its `python/shoal`.
if "SHOAL_OLD_RELEASES" in os.environ:
    LONG["upgrade"] = {
        "kind": "timed",
        "partitions": 2,
        "spec": {"step": 1, "window": 6000, "dim": 64, "edges": 150_000, "usual": True},
        "cluster": {"release": Path(os.environ["SHOAL_OLD_RELEASES"], "239b0ff6").resolve()},
        "cast": [
            *TIMED[1:],
            *((f"old-{name}", *rest) for name, *rest in CAST[:7:3]),
            LISTER,
            SEALER,
        ],
        "faults": "switch:new:2 upgrade wipe kill:leader switch:new:2 upgrade switch:old:3 "
        "rollback:image switch:new:4 upgrade rest wipe restart_all rest on_disk:pause "
        "sealed_anew:segment sealed_anew:sealed-ends",
    }
SCENARIOS.update(LATER | LAST | RACES | CONSUMERS | READERS | RELAYS | BATCHES | LONG)
SHIFTS = [{}, LATER, LAST, RACES, CONSUMERS, READERS, RELAYS, BATCHES, LONG]


def shift_of(name):
    return sum(shift for shift, names in enumerate(SHIFTS) if name in names)
