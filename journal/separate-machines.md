# Four times the machines

**The question,** which one machine cannot answer: do 248 machines give three times the batches of 64, with 200,000 edges a second acknowledged within a second? On one machine all servers
share 32 cores, so more of them add no capacity, and a call over loopback costs a tenth of one between these machines. Counts of calls were measured there. Their price, and what
writes get of a core that reads saturate, can be measured only on separate machines.

**The smallest cluster that answers it** has 248 machines of one core, and one of eight for the import and the writers. The runs on 64 come first, since they cost a quarter and show most faults.
