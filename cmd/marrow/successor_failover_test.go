package main

import (
	"net/http"
	"testing"
)

// startSuccessorWithFailedNode returns a successor whose predecessor has paid the EndToEndId RENT, and a --node flag of its node and a failed one.
func startSuccessorWithFailedNode(t *testing.T) (c *cluster, nodeFlag string) {
	c = startCluster(t, 1)
	c.writeRentMessage(1)
	c.runMarrow(0, "pay customer.xml --directory banks.csv"+payerKey)
	c.startSuccessorAt(c.getHeight())
	runningURL := c.startProxy(func(response http.ResponseWriter, request *http.Request, node http.Handler) {
		node.ServeHTTP(response, request)
	})
	failedURL := c.startProxy(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	return c, " --node " + runningURL + "," + failedURL
}

func TestSuccessorPaysOnlyNewPaymentsThroughOneOfTwoNodes(t *testing.T) {
	c, nodeFlag := startSuccessorWithFailedNode(t)
	c.writeFile("rows.csv", "id,to,amount\n1001,member1,5.00\n")
	c.runMarrow(0, "pay rows.csv"+payerKey+nodeFlag)
	c.writeRentMessage(1, "tx-1", "tx-9")
	c.runMarrow(1, "pay customer.xml --directory banks.csv"+payerKey+nodeFlag)
	c.writeRentMessage(2)
	c.runMarrow(0, "pay customer.xml --directory banks.csv"+payerKey+nodeFlag)
}
