"""A model of time that shares nothing with the service, and the means to compare the two.

`model` says what a graph answers, `scenario` makes up records from a seed, `service` talks to a
real graph, and `play` gives both the same writes. `python -m time_model SEED`, run in
python/tests, reduces a seed that fails to a short script.
"""
