# Calls beside a stopped or restarted agent outlasted their timeouts

Found by models that tested `share=host`, its assumptions about the kernel, and recorded histories.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a stopped agent, the Nth thread waited N times 30 s, and forever with a periodic signal | Each attempt under the mutex, and each `EINTR`, started a new timeout | One deadline for the mutex and the handshake | `TestOpensBesideAStoppedAgentShareOneTimeout` |
| With `reacquire=1`, a statement took 24 times `busy_timeout` | Each attempt of the busy handler waited to see the other owner renew | Only the first does | `TestReacquisitionAfterARestartOfTheAgentWaitsForOneRenewal` |
| After a crash, `PRAGMA picket_last_error` waited for a lease and was empty | It reopened the file, whose error was in the old agent | The glue keeps the last cause | `TestLastErrorOutlastsTheAgent` |

The cost is that a thread which has waited for another's attempt has only the rest of the 30 s for its own. The speed was not measured.
