package api

import (
	"net"
	"slices"
	"testing"
	"time"
)

type addressedConn struct {
	net.Conn
	address net.Addr
}

func (c addressedConn) RemoteAddr() net.Addr { return c.address }

func TestEvictionsSpareSmallerAddressesAndEarlierConnections(t *testing.T) {
	var candidates []evictionCandidate
	// The connections are in the order of their accepts.
	for index, test := range []struct {
		host                    byte
		sizeBytes, requestCount int64
		isAuthorized            bool
	}{
		{2, 1, 0, true}, {1, 30, 1, true}, {1, 100, 1, true}, {1, 11, 1, true}, {1, 12, 1, true}, {1, 13, 1, true},
		{1, 2, 0, true}, {2, 60, 1, true}, {3, 5, 1, false}, {2, 3, 0, false},
	} {
		socket, acceptTime := addressedConn{address: &net.TCPAddr{IP: net.IPv4(10, 0, 0, test.host), Port: index}}, time.Unix(int64(index), 0)
		usage := memoryUsage{sizeBytes: test.sizeBytes, requestCount: test.requestCount, activeTime: acceptTime}
		candidates = append(candidates, evictionCandidate{usage, &connection{Conn: socket, acceptTime: acceptTime, usage: usage}, test.isAuthorized})
	}
	var order []int64
	for next := range orderEvictions(candidates, 4) {
		order = append(order, next.usage.sizeBytes)
	}
	if expected := []int64{5, 2, 100, 13, 1, 3, 60, 30, 12, 11}; !slices.Equal(order, expected) {
		t.Errorf("the sizes of the evicted connections are %v, expected %v", order, expected)
	}
}
