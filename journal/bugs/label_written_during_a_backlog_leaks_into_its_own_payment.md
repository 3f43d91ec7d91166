# A label that was written during a backlog leaked into its own payment

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The payments' feed was an hour behind. A label was written without `row_time`, as the manual advised. It was dated an hour ago, so the batch of the payment that it reported had it.

**Cause.** A row without a time got the latest time that the graph had been given, which a backlog holds back.

**Fix.** A graph with feeds [refuses such a row](../time-rules.md), and the manual advises a `row_time` and feeds. Without feeds nothing tells the servers of a backlog, so there the advice is all.

**Test.** `regressions/test_dating.py`: `test_a_graph_with_feeds_takes_no_record_without_a_time` and `test_a_label_that_is_written_during_a_backlog_is_not_in_its_payments_batch`.

**Cost.** Writers of labels must give a time.
