// Package apitypes defines the requests, responses, errors and limits of Marrow's
// HTTP API, which nodes and clients share. Package client has aliases for them.
package apitypes

import (
	"net"
	"strings"
)

// IsLoopbackHost reports whether host, without a port, is localhost or a loopback IP address.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
