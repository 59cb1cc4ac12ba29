# A change of type added a cast before AT TIME ZONE

- **Found by:** An independent reviewer of [the fix for calls](type-change-reinterprets-lists-and-calls.md) (a model). No release has it.
- **Symptom:** After a change from `date` to `timestamp`, `CHECK (starts_at AT TIME ZONE ... < ...)` refused rows that PostgreSQL accepts.
- **Cause:** The change wrote out the implicit casts of every function. PostgreSQL omits them in those with a syntax of their own.
- **Fix:** It omits them there too.
- **Test:** `converted_literals.sql`.
- **Cost:** None.
