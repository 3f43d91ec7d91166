# A loader went back to an older epoch

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After a client had written a row and read it, its loader handed over the old row.

**Cause.** A loader kept its own record of the newest epoch, and looked at its client's only when a pass began.

**Fix.** It looks at its client's whenever a batch is taken, and fetches an older batch again at that epoch. A batch that failed on an unknown node is fetched
again too, since the node may have been created meanwhile.

**Test.** `python/tests/regressions/test_freshness.py`: `test_a_loader_shows_what_its_client_has_written_since_it_fetched_ahead` and
`test_two_loaders_of_one_client_never_go_back`. Without the fix the epochs go back.

**Cost.** A batch that is fetched again is fetched while the trainer waits. A trainer that writes through its loader's connection at every step therefore
fetches every batch twice, and gains nothing from fetching ahead. So does the loader that fetches further ahead, of two that take turns on one connection. A
second connection avoids both. `stats["refetches"]` counts them.

**Review.** An independent review ran two loaders of different depths and types of rows on one client, between its own writes, reads and snapshots, while another
client wrote and a server was killed and restarted. No epoch went back, against new servers or old ones. PyG's loaders with workers had this bug too:
see [their own file](pyg_workers_miss_the_trainers_write.md).
