# A UTF-8 file with a byte order mark was loaded as WIN1252

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** "Müller" became "MÃ¼ller", in an import and in `COPY`.
- **Cause:** The input was decoded before the mark was looked for.
- **Fix:** The decoded form of the mark is an error.
- **Test:** `TestRead` of `copyformat`.
- **Cost:** None.
