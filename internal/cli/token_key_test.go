package cli

import (
	"bytes"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/testing/softhsm"
)

func TestMemberKeepsAllItsKeysInAToken(t *testing.T) {
	f, _ := newPayingFixture(t)
	token := softhsm.NewToken(t)
	owner, payment, decryption := token.FormatURI("owner"), token.FormatURI("payment"), token.FormatURI("decryption")
	ownerPublicKey := f.runCommand(app.ExitSuccess, "keys generate "+owner)
	f.requireOutput(app.ExitSuccess, "keys show "+owner, ownerPublicKey)
	f.runCommand(app.ExitSuccess, "keys generate "+payment)
	f.runCommand(app.ExitSuccess, "keys generate --decryption "+decryption)

	fileKeyFlag := " --key " + f.writeKey(f.network.MemberKeys[0])
	f.requireOutput(app.ExitFailure, "member keys --new-owner-key "+owner+fileKeyFlag, "has no decryption key")
	f.changeKeys("set-decryption-key " + decryption + fileKeyFlag)
	f.changeKeys("keys --new-owner-key " + owner + fileKeyFlag)
	f.changeKeys("keys --add-payment-key " + payment + " --key " + owner)
	f.requireOutput(app.ExitSuccess, "member keys --key "+payment, ownerPublicKey)
	f.requireOutput(app.ExitFailure, "member remove-decryption-key --key "+owner, "nobody could read")

	f.payInvoice(1, " --key "+payment+" --directory "+f.writeFile([]byte("AAAADEFF,member-0\nBBBBDEFF,member-1\n")))
	f.requireOutput(app.ExitSuccess, "transfer --to member-1 --amount 1 --key "+payment, "settled")
	f.requireOutput(app.ExitSuccess, "member keys --remove-payment-key "+payment+" --sign-only --member member-0 --expires-in 1h --key "+owner, "approvals")
	f.requireInvoices("1", decryption)
	f.requireOutput(app.ExitFailure, camtCommand+"member-0/0 --key "+owner, "cannot decrypt")
	f.requireOutput(app.ExitUsage, "transfer --to member-1 --amount 1 --key "+decryption, "cannot sign")
}

func TestErrorsOfCommandsOmitThePIN(t *testing.T) {
	token := softhsm.NewToken(t)
	token.GenerateKey("key", pkcs11.CurveEd25519)
	uri := "pkcs11:token=" + token.Label + "?module-name=softhsm2&pin-value=SECRET,SECRET"
	for _, commandLine := range []string{
		"keys show URI", "keys show URI --json", "keys show URI URI", "keys generate URI", "keys encrypt URI new.key", "URI",
		"keys combine board.key --threshold 1 --holder URI", "statement acme/0 --format camt.053 --key URI",
		"transfer --to acme --amount 1 --key URI --key URI", "transfer --to acme --amount 1 --key xURI",
	} {
		var output bytes.Buffer
		root := NewRootCommand()
		root.SetErr(&output)
		root.SetArgs(strings.Fields(strings.ReplaceAll(commandLine, "URI", uri)))
		if code := app.Execute(root); code == app.ExitSuccess || output.Len() == 0 || strings.Contains(output.String(), "SECRET") {
			t.Errorf("%s: the exit code is %d, and the error %q", commandLine, code, &output)
		}
	}
}
