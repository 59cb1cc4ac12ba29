# A move of the balancer lost chunks from the middle of its view

- **Found by** an independent tester of epochs (a model).
- **Symptom.** A table that the balancer spread kept 26,775 of 30,000 rows.
- **Cause.** The re-formed destination kept the first chunks, lost the middle ones, and accepted the last. A later transfer reused that view.
- **Fix and cost.** [The same fix](move-loses-rows-after-destination-is-reformed.md) as for an operator's move.
- **Test.** `TestDestinationAcceptsOnlyTheNextRequestOfATransfer` leaves out every run of requests. The script still reaches its trigger:
  meta cancels the move with "a group was re-formed during the transfer".
