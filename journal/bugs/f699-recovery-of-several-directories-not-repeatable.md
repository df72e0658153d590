# F699: `recover --in-place` with several directories could not be repeated

**Fixed** before 0.5.0. Found by killing the command at its changes of the directories. No data was lost.

Once the holder had the new cluster's control records, the other directories still showed the old cluster's, and the same command failed with "it belongs to cluster".
If the kill came just before the mark was removed, the node also refused to start until the command was repeated. Only a command with the holder alone, and then `--join`, got out of that.
The tests interrupted the command only at its reads of the log, and repeated a complete one only with one directory.

A directory of the replaced cluster now contributes nothing to the repetition, and gets the new cluster's ID. It must already belong to the holder's cluster, or pass the check of `--join`, so a longer log is never omitted silently.

**Test.** `TestRecoveryInPlaceOfSeveralDirectoriesCanBeRepeated`.
