package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// writeSeededKey writes the key of a holder. "keys combine" refuses some sets of one or two random keys.
func (w *workspace) writeSeededKey(name string, seed byte) {
	testnet.Must(0, home.WriteSigningKey(filepath.Join(w.directory, name), types.NewKeyFromSeed([32]byte{seed}), ""))
}

// writePacs008 writes customer.xml, with one payment from member0 to a customer of member1.
func (w *workspace) writePacs008(customerNumber int) {
	w.writeFile("banks.csv", "ALDRDEFF,member0\nBIRCDEFF,member1\n")
	w.writeFile("customer.xml", fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
	<FIToFICstmrCdtTrf><GrpHdr><MsgId>message-%[1]d</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
	<PmtId><EndToEndId>rent-%[1]d</EndToEndId><TxId>tx-%[1]d</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
	<Dbtr><Nm>Tenant</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>ALDRDEFF</BICFI></FinInstnId></DbtrAgt>
	<CdtrAgt><FinInstnId><BICFI>BIRCDEFF</BICFI></FinInstnId></CdtrAgt>
	<Cdtr><Nm>Müller &amp; Co</Nm><PstlAdr><AdrLine>Ring 1</AdrLine><AdrLine>Kiel</AdrLine></PstlAdr></Cdtr>
	<CdtrAcct><Id><IBAN>DE02%[1]d</IBAN></Id></CdtrAcct>
	<RmtInf><Ustrd>Invoice %0132[1]d</Ustrd><Ustrd>Second line</Ustrd></RmtInf>
	</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`, customerNumber))
}

func TestPayeeReadsTheCreditorAcrossKeyChanges(t *testing.T) {
	c := startCluster(t, 1)
	const message = "customer.xml --directory banks.csv" + payerKey
	payeeKey := strings.Replace(payerKey, "member0", "member1", 1)
	requireCreditors := func(arguments, expected string) string {
		t.Helper()
		statement := c.runMarrow(0, "statement --format camt.053 "+arguments).stdout
		c.writeFile("statement.xml", statement)
		c.requireValidMessage("statement.xml", "camt.053.001.08")
		c.requireEqual("the creditors of "+arguments, c.listElementTexts(statement, "IBAN"), expected)
		return statement
	}
	payCustomer := func(customerNumber int) {
		c.writePacs008(customerNumber)
		c.runMarrow(0, "pay "+message)
	}
	c.writeSeededKey("ann.key", 1)
	c.writeSeededKey("bob.key", 2)
	for _, name := range []string{"second", "third", "recovered"} {
		c.runMarrow(0, "keys generate "+name+".key")
	}

	payCustomer(1)
	c.requireFields(c.runJSON(0, "pay "+message), jsonObject{"repeated_count": 1})
	c.writeFile("repeat.json", c.runMarrow(0, "tx sign --file "+message).stdout)
	c.runMarrow(0, "tx submit repeat.json")
	c.requireSubstrings(requireCreditors("member1/0"+payeeKey, "[DE021]"), "<Cdtr><Pty><Nm>Müller &amp; Co<",
		"<AdrLine>Kiel<", "<EndToEndId>rent-1<", fmt.Sprintf("<Ustrd>Invoice %0132d</Ustrd><Ustrd>Second line<", 1))
	requireCreditors("member0/0"+payerKey, "[DE021]")
	requireCreditors("member1/0 --key ann.key", "[]")
	if public := c.runMarrow(0, "statement member1/0 --json").stdout; strings.Contains(public, "Invoice") {
		t.Errorf("the remittance text is public: %s", public)
	}

	c.writePacs008(2)
	c.writeFile("outdated.json", c.runMarrow(0, "tx sign --file "+message).stdout)
	c.runMarrow(0, "member keys --new-owner-key second.key"+payeeKey)
	c.requireSubstrings(c.runMarrow(1, "tx submit outdated.json").stderr, "not encrypted to the current keys")
	c.writeFile("readers.json", c.runMarrow(0, "member readers").stdout)
	c.writeFile("current.json", c.runMarrow(0, "tx sign --expires-in 1h --readers readers.json --file "+message).stdout)
	c.runMarrow(0, "tx submit current.json")
	c.runMarrow(0, "member keys --new-owner-key third.key --key second.key")
	requireCreditors("member1/0 --key third.key", "[DE021 DE022]")
	requireCreditors("member1/0"+payeeKey, "[DE021]")

	c.runMarrow(0, "keys combine board.key --threshold 2 --holder ann.key --holder bob.key")
	c.runMarrow(0, "member keys --new-owner-key board.key --key third.key")
	payCustomer(3)
	requireCreditors("member1/0 --key ann.key", "[DE023]")
	requireCreditors("member1/0 --key bob.key --key third.key", "[DE021 DE022 DE023]")

	const change = "member keys --new-owner-key recovered.key --key board.key --member member1 --sign-only"
	c.writeFile("change.json", c.runMarrow(0, change).stdout)
	for _, holder := range []string{"ann.key", "bob.key"} {
		c.writeFile("change.json", c.runMarrow(0, "tx approve change.json --key "+holder).stdout)
	}
	c.runMarrow(0, "tx submit change.json")
	payCustomer(4)
	requireCreditors("member1/0 --key recovered.key", "[DE024]")
	requireCreditors("member1/0 --key ann.key", "[DE023]")
}
