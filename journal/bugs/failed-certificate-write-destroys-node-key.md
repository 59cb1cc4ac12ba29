# A renewal that could not write its certificate destroyed the node key

- **Found by:** an independent reviewer of recent fixes (a model).
- **Symptom:** With a full disk, `node.key` was new and `node.crt` old, and no node started from that directory.
- **Cause:** The key was renamed into place before the certificate was written.
- **Fix:** The certificate is written and synced first, and renamed after the key. Keeping the old key was rejected, since a renewal is also how a key is replaced.
- **Test:** `TestFailedCertificateWriteKeepsTheKeyPair`.
- **Cost:** None. A crash between the two renames still needs another renewal.
