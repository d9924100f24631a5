package main

import (
	"fmt"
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
