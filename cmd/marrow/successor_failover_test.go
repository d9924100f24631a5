package main

import (
	"net/http"
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
)

// startSuccessorWithFailedNode returns a successor whose predecessor has paid the EndToEndId RENT, and a --node flag of its node and a failed one.
func startSuccessorWithFailedNode(t *testing.T) (c *cluster, nodeFlag string) {
	c = startCluster(t, 1)
	c.writeRentMessage(1)
	c.runMarrow(0, "pay customer.xml --directory banks.csv"+payerKey)
	c.startSuccessorAt(c.runJSON(0, "receipt member0 RENT")["height"])
	runningURL := c.startProxy(func(response http.ResponseWriter, request *http.Request, node http.Handler) {
		node.ServeHTTP(response, request)
	})
	failedURL := c.startProxy(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	return c, " --node " + runningURL + "," + failedURL
}

func TestSuccessorComparesIDsThroughOneOfTwoNodes(t *testing.T) {
	c, nodeFlag := startSuccessorWithFailedNode(t)
	c.writeFile("rows.csv", "id,to,amount\n1001,member1,5.00\n")
	c.runMarrow(0, "pay rows.csv"+payerKey+nodeFlag)
	c.writeRentMessage(1, "rent-1", "NOTPROVIDED")
	c.runMarrow(1, "pay customer.xml --directory banks.csv"+payerKey+nodeFlag)
}

func TestSuccessorPaysAReusedEndToEndIDThroughOneOfTwoNodes(t *testing.T) {
	knownissue.ExpectFailure(t, "Some IDs wait for the node's history.", "timed out after 2s", func(t *testing.T) {
		c, nodeFlag := startSuccessorWithFailedNode(t)
		c.writeRentMessage(2)
		c.runMarrow(0, "pay customer.xml --directory banks.csv --timeout 2s"+payerKey+nodeFlag)
	})
}
