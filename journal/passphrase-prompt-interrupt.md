# Ctrl-C did not end the passphrase prompt

- **Found by:** an independent test of the clients.
- **Showed as:** `tx sign` still signed after Ctrl-C. A second one left the terminal without echo.
- **Cause:** the commands catch the signal, and `term.ReadPassword` does not notice it.
- **Fix:** the prompt waits for the signal too, and restores the terminal.
- **Test:** `TestInterruptEndsThePromptAndRestoresTheEcho`.
