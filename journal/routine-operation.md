# Routine operation

**Problem.** New certificates needed a rolling restart, a lost administrator password had no remedy, and a loss record warned for ever.

| Task | Chosen | Rejected |
|---|---|---|
| New TLS files | SIGHUP loads and checks all of them, then swaps one pointer that each handshake reads | Watching the files sees a new certificate beside the old key. Closing open connections could cost an election |
| A lost password | A file in one stopped node's directory, which that node proposes through Raft. It names the old hash, so a disk image cannot repeat it | Editing the control records makes one member diverge, or needs all stopped. A call on the peer port would be open to anyone without TLS |
| A loss warning | A flag on the record | Deleting the record would change the answers of `AWAIT` and `LOSSES` |
| Packages | nFPM, and `tar` | GoReleaser wraps nFPM, and adds the SDKs of publishing targets that the project lacks |
