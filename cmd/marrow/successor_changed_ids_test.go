package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestSuccessorPaysNoChangedIDOfItsPredecessorAgain(t *testing.T) {
	c := startCluster(t, 1)
	payFiles := func(expectedCode int, rowID string, customerNumber, uetrNumber int) {
		t.Helper()
		uetr := fmt.Sprintf("</TxId><UETR>00000000-0000-4000-8000-%012d</UETR>", uetrNumber)
		c.writeRentMessage(customerNumber, fmt.Sprint("rent-", customerNumber), "NOTPROVIDED", "</TxId>", uetr)
		c.runMarrow(expectedCode, "pay customer.xml --directory banks.csv"+payerKey)
		c.writeFile("rows.csv", "id,to,amount\n"+rowID+",member1,5.00\n")
		c.runMarrow(expectedCode, "pay rows.csv --text-ids"+payerKey)
	}
	payFiles(0, "2027-01", 1, 1)
	c.startSuccessorAt(c.runJSON(0, "receipt member0 2027-01")["height"])
	payFiles(1, "Jan-27", 1, 2)
	payFiles(0, "2027-02", 2, 3)
	c.requireEqual("the transfers on the successor", len(c.runJSON(0, "statement member1/0")["entries"].([]any)), 2)
}

func TestSuccessorComparesIDsAndExportsLikeItsPredecessor(t *testing.T) {
	c := startCluster(t, 1)
	payRows := func(expectedCode int, amount string, ids ...string) {
		t.Helper()
		c.writeFile("rows.csv", "id,to,amount\n"+strings.Join(append(ids, ""), ",member1,"+amount+"\n"))
		c.runMarrow(expectedCode, "pay rows.csv --text-ids"+payerKey)
	}
	c.writeRentMessage(1, "rent-1", "NOTPROVIDED")
	c.runMarrow(0, "pay customer.xml --directory banks.csv"+payerKey)
	payRows(0, "5.00", "12345678901234567890", "1.001E3", "1 February 2027", "2027-03")
	c.startSuccessorAt(c.runJSON(0, "receipt member0 2027-03")["height"])
	for _, rewrittenID := range []string{"12345678901234500000", "1001", "2027-02-01"} {
		payRows(1, "5.00", rewrittenID)
	}
	c.writeRentMessage(1, "rent-1", "NOTPROVIDED", "<TxId>tx-1</TxId>", "<UETR>00000000-0000-4000-8000-000000000001</UETR>")
	c.runMarrow(1, "pay customer.xml --directory banks.csv"+payerKey)
	payRows(0, "6.00", "Mar-27", "10:30", "why?")
	c.requireEqual("the transfers on the successor", len(c.runJSON(0, "statement member1/0")["entries"].([]any)), 3)
}

func TestSuccessorComparesTheAmountOfAnInheritedReference(t *testing.T) {
	c := startCluster(t, 1)
	payMessage := func(expectedCode, customerNumber int, replacements ...string) {
		t.Helper()
		c.writeRentMessage(customerNumber, append(replacements, "rent-", "invoice-")...)
		c.runMarrow(expectedCode, "pay customer.xml --directory banks.csv"+payerKey)
	}
	payMessage(0, 5, "rent-5", "tx-6")
	amount := c.runJSON(0, "receipt member0 tx-6")["amount"].(string)
	c.writeFile("rows.csv", "id,to,amount\ntx-1,member1,"+amount+"\ntx-2,member1,0.01\n000123,treasury,0.01\n")
	c.runMarrow(0, "pay rows.csv --text-ids"+payerKey)
	c.startSuccessorAt(c.runJSON(0, "receipt member0 tx-1")["height"])
	payMessage(1, 1)
	payMessage(0, 2)
	payMessage(1, 3, "<PmtId>", "<PmtId><InstrId>tx-1</InstrId>")
	payMessage(0, 4, "<PmtId>", "<PmtId><InstrId>tx-2</InstrId>")
	payMessage(1, 6, "rent-6", "NOTPROVIDED")
	payMessage(0, 6, "rent-6", "NOTPROVIDED", `Ccy="EUR">`, `Ccy="EUR">1`)
	for payee, expectedCode := range map[string]int{"treasury": 1, "member1": 0} {
		c.writeFile("rows.csv", "id,to,amount\n123,"+payee+",0.01\n")
		c.runMarrow(expectedCode, "pay rows.csv --dry-run"+payerKey)
	}
	c.requireEqual("the transfers on the successor", len(c.runJSON(0, "statement member1/0")["entries"].([]any)), 3)
}
