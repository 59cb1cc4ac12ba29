# An import refused a header with accented letters

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** `--header --encoding WIN1252` failed with "a byte that is not defined in encoding".
- **Cause.** The client's splitter does not decode, but checked the header as if it had.
- **Fix.** It skips the header as a line. An option value that is not UTF-8, which reached the gateway as `?`, is now refused.
- **Test.** `TestScanInSingleByteEncoding`.
- **Cost.** None.
