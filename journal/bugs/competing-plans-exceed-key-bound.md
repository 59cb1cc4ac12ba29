# Competing plans exceed the bound on keys

- **Found by:** A long run of `testing/regret`.
- **Symptom:** Seeds 802429 and 803477 read 16,672 and 30,238 keys in one run, and 16,698 and 27,308 in another. Their bounds are 15,668 and 20,264.
- **Cause:** The best plan competes in both, but four and five plans run, and their progress does not tell them apart in time.
  In 802429 the best plan wins, but it scans most of its 3,667 keys before its first row, so it has no prediction, and three others advance beside it.
  In 803477 one customer has 1,424 orders. Three plans must join them all before their sort emits a row, and the best is overtaken shortly before its end.
- **Open:** With n plans that look alike, [taking turns](../decisions/competing-plans.md) costs up to n times the best. Other weights would move the excess to other seeds, and
  fewer plans would lose the best one elsewhere. No change was tried.
- **Test:** `expectedFailureSeeds` in `testing/regret`.
- **Cost:** None, since nothing changed.
