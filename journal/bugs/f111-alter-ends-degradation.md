# F111: `scope alter` silently ended the hold of `scope degrade`

**Found by** a model-written test of the operator's commands.

**How it showed.** After `scope degrade`, a `scope alter` that changed only a timeout printed `OK`, and writes waited for the first step again.

**Cause.** The command reset the operator's step, because its index may mean another rule in the new text.

**Fix.** The hold moves to the fallback with the same rule. If the new text has none, the command is refused until `scope restore`. Keeping the index was rejected: it could bring a weaker rule into force that nobody chose.

**Cost.** That refusal is new. Both need cluster version 4, since every member replays the command.

**Test.** `TestAlteringAScopeKeepsOrRefusesToEndItsDegradation`.
