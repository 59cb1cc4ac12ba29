# A failed renewal destroyed the node key

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** After `ordex certs` had refused a host name, the key no longer matched the certificate.
- **Cause:** The key was replaced before the certificate was signed.
- **Fix:** Both are written after signing.
- **Test:** `TestFailedRenewalKeepsTheKeyPair`.
- **Cost:** None. After a crash between the two files, the command must be repeated.
