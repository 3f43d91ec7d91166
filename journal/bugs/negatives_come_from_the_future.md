# Negatives came from the future in a graph without a table of nodes

**Cause.** Such nodes counted as older than every edge.

**Fix.** The import gives each the time of its first edge, as `create_missing` does. A loader could not find that time by itself, since a directed graph lists no edges at their sources. It costs one more reading of the edges.

**Test.** `python/tests/test_torch_time.py`.
