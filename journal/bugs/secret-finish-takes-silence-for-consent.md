# `secret finish` shut out nodes that had not answered

**Found by** an outside test.

**How it showed.** Two keepers with the former secret were paused for a second. The command exited with 0, and the firm could not trade until they
were restarted. It also called the former secret void while etcd still took its login.

**Cause.** It looked only at the nodes that answered, and never at etcd.

**Fix.** Every node must show a key from the new secret, and every etcd member must take the new login, unless `--off` names it.
`key revoke` and `key issue` took silent keepers for a lack of earlier revocations, and now ask the other nodes then.

**Test.** `SomeNodes.AChangeOfSecretIsFinishedOnlyOnEveryonesWord`, `SomeNodes.ASecondMachineRevokesTheLatestKeyWhileTheKeepersAreSilent`.

**Cost.** The operator must name nodes that are stopped.
