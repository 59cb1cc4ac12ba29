# A power loss undid a finished dump

- **Found by:** an independent tester of the system's assumptions (a model).
- **Symptom:** After `ordex dump` or `ordex certs` had succeeded, a copy of the disk had the previous files.
- **Cause:** The directory was not synced after the rename.
- **Fix:** Both sync it, and `certs` creates its directory durably.
- **Test:** `TestWriteFileSyncsDirectoryAfterRename` and `TestGenerateSyncsTheDirectories`. The tester's script copies a loop device and needs root.
- **Cost:** One directory sync for each file.
