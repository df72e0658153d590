# F280: commands that waited for standard input ignored the first interrupt

**Found by** a model-written test of the command line, and reproduced on real processes.

**How it showed.** `import -`, `put TABLE KEY -`, `user create` and `user alter --set-password` continued after SIGINT while their input was open.
The second SIGINT killed them: `import` printed no `--start-line`, although it had written rows, and a password prompt left the terminal's echo off.
`user reset-password` had the same code, and did not use the context at all.

**Cause.** The first signal only cancels a context, which a blocking read does not observe.

**Fix.** Each read runs in a goroutine that the command abandons when the context ends. The prompt then restores the terminal's state.
An interrupted import does not parse the incomplete line, and resumes after its last committed transaction.

**Cost.** One goroutine and one copy for each read of the input.

**Test.** `TestInterruptEndsACommandThatWaitsForStandardInput` in `tests/cli`, and `TestInterruptedPasswordPromptRestoresTheEcho` in `internal/cli/console`.
