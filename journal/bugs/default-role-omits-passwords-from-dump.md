# A default role removed the passwords from a superuser's dump

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** After `ALTER DATABASE ordex SET role`, a dump succeeded without passwords, and a backup was refused.
- **Cause:** The tools' connections acted as the default role.
- **Fix:** They reset the role if a superuser has logged in, unless the DSN sets it. Another login keeps its default role, which may be its only way to act as a superuser.
- **Test:** `TestDumpIgnoresDefaultRoleOfSuperuser`, `TestBackupIgnoresDefaultRoleOfSuperuser`.
- **Cost:** One query for each connection that does not start as a superuser.
