# An import mixed two versions of a file

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A file was replaced by one of the same size during an import, which succeeded with rows missing and duplicated.
- **Cause.** Each part reopened the file by name, and compared only its size.
- **Fix.** The first pass records a hash of each block of 256 KiB. Later readers return a block only if it has that hash, so no changed byte reaches a gateway, and the job can be resumed with the original file. Paths and S3 objects share this code. Hashes of whole parts were not used: the splitter reads ahead of the bounds that it finds.
- **Test.** `TestPartsHaveOnlyTheBytesThatWereScanned`.
- **Cost.** Two more hashes of the input, 8 bytes of memory per block, and up to two more blocks read per part. Not timed.
