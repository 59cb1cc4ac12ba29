# A server ended when the reader of its log exited

- **Found by** an independent tester (a model).
- **Symptom.** A store that logged to a pipe died of SIGPIPE at its next line, which came with the next fault of another node.
- **Cause.** Go ends a program whose write to standard error meets a broken pipe.
- **Fix.** Servers ignore SIGPIPE.
- **Tests.** `TestServerOutlivesTheReaderOfItsLog` in `base/node`.
- **Cost.** The lines are lost until a restart.
