# A swap passes a copy in which a reversal tied the other way

**Status:** open

**Found by.** A tester.

**How it showed.** With feeds, a payment's time equalled its reversal's `known_at`. The original had the payment first and removed it. The copy had it second and kept it, and the swap passed.

**Cause.** A tie goes by the order of commits, which the proof digests only without feeds.

**Fix.** None was tried. Letting a removal take another feed's edges of its own time would end the dependence.

**Test.** `test_a_swap_is_refused_if_a_tie_between_feeds_went_the_other_way`, a strict xfail.

**Cost.** None.
