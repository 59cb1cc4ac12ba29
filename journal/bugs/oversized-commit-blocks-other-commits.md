# An oversized schema change blocked all commits of its gateway

- **Found by:** an independent stress tester (a model).
- **How it showed:** A COMMIT with 56 MiB of descriptors, and the commits of other sessions, got 40003 after 30 s.
- **Cause:** Meta reported a command above 48 MiB as an unknown outcome, so the client repeated the batch, of which only one is in flight.
- **Fix:** `metaclient` refuses a commit above 46 MiB before it joins a batch, and any other request above 47 MiB, with 54000.
- **Test:** `TestOversizedCommitIsRefused`.
- **Cost:** A commit of 46 to 48 MiB, which could succeed alone, is refused.
