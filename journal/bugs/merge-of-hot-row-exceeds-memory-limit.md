# A merge loaded all versions of one row into memory

- **Found by** an independent tester of storage (a model).
- **Symptom.** After 400 updates of a row of 1 MB beside an open snapshot, all replicas reached about 800 MiB under a limit of 256 MiB.
- **Cause.** A merge removes its versions with a range deletion, and writes the newer ones in that range again. It bounded those only between keys.
- **Fix.** A key with over 64 KiB of newer versions ends the part, and gets a range deletion of its own that covers only its old versions.
- **Test.** `TestMergeHoldsFewVersionsOfAHotKey` in `store/mvcc`.
- **Cost.** One more range deletion for such a key, if the part has over 512 old versions.
