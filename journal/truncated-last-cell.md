# A cut last cell paid another account or amount

- **Found by:** an independent test of payments (the account), and a documented limit (the whole amount).
- **Showed as:** `member1/47` cut to `member1/4` paid the wrong account, even with `--control-total`. `1250` cut to `12` paid 12.00.
- **Cause:** a last cell without a line break counted as whole if it had the shape of the longest cell above it. That is a guess: every account,
  ID and whole number is the start of a longer one. The directory had the same rule, and only for its `account` column.
- **Fix:** such a cell is refused, unless it is an amount with all the network's decimals, or a control total checks it. In a directory, only `name` is exempt.
- **Cost:** a whole file without a final line break, as Google Sheets and some editors save it, is refused if it ends with an account, an ID or
  a whole amount. The message says to add the line break.
- **A wrong guess:** the first fix let a memo end the file, because most typed files do. A partial upload then paid `Invoice 47` for `Invoice 4711`, and the payee could not match it.
  The complete file was an `id_conflict`. Paying all rows but the last would leave the user with the same edit and a partly paid file, and a file's age says nothing about an upload that has died.
  So a memo, or an unknown column, needs the line break too. A closing quote is no proof either: it may be the first half of `""`.
- **Tests:** `TestEveryPrefixOfAFilePaysWholeRowsOrNothing`, `TestDirectoryThatMayEndInsideACellIsRefused`.
