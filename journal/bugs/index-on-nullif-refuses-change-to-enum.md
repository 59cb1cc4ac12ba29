# An index on NULLIF refused a change from varchar to an enum

- **Found by:** An independent reviewer of [the fix for implicit casts](type-change-omits-remaining-implicit-casts.md) (a model). It is a regression of that fix, and was in no release.
- **Symptom:** With an index on `nullif(state, 'done')`, the change gave 42P17. PostgreSQL does so too, but it had worked.
- **Cause:** `NULLIF` always got the cast to text, which is not immutable for an enum.
- **Fix:** It counts as an equality where it is the whole key or is only tested for NULL. Elsewhere the type of its result matters.
- **Test:** `TestTypeChangeKeepsIndexesThatHaveTheSameMeaning`, which fails without the fix.
- **Cost:** None.
