# A rotation on a full disk lost the new tokens

Fixed. Found by an independent model tester of the disks.

**Symptom.** `firm rotate --all --overlap` committed the new tokens, and failed to write them, with no word about the commit. Its repeat was refused during the overlap, and the firms were locked out after it.

**Cause.** The command checked only the directory's permissions, and wrote the files after the commit. An interruption between the two steps had the same effect.

**Fix.** `add`, `import` and `rotate` write `NAME.credentials.ID.pending` first, and rename it after the commit (`CredentialsFiles`). A check of the free space would not have covered an interruption.
`firm read-only` is unchanged, since it can be repeated at once.

**Cost.** One more read of the registry, and one more sync of the directory for each firm.

**Test.** `ControlServiceTest.rotatesOnlyToTokenThatHasBeenStaged`. It needs the new parameter, so only the tester's run on a full volume failed before the fix.

**A regression, found by the fix's model tester.** The pending file first had no ID. Of two concurrent commands for one firm, the one that committed renamed the other's file, and its own token was lost. `CredentialsFilesTest` failed before the ID was added.

**Later find.** A model tester saw that the refused one of two concurrent `firm add` commands left its pending file, with an invalid token. A failed command now deletes a file if it has submitted nothing,
or if a later registry lacks the token (`TokenChange`). A killed command still leaves its files, since they may hold the only copy of a valid token. Tests: `TokenChangeTest`, `ControlServiceTest.discardsStagedTokenOfFirmThatAnotherCommandHasAdded`.
