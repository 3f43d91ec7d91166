# A batch's fields hid attributes of nodes and edges

**Cause.** `lag`, `seed` and six more took the place of the user's tensors.

**Fix.** Such an attribute is refused by name. Letting it win would break `padding`, `loss_scale` and the updates of `lag`.

**Test.** `python/tests/test_ported_scripts.py`.
