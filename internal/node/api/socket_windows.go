package api

import "net"

// limitUnsentBytes does nothing, because Windows lacks TCP_NOTSENT_LOWAT.
func limitUnsentBytes(net.Conn) {}

// setMinReadyBytes does nothing, because Windows wakes no thread without a pending read.
func setMinReadyBytes(net.Conn, int) {}

// isClosedByPeer returns false, because a peek at a socket of the runtime would block on Windows.
func isClosedByPeer(net.Conn) bool { return false }

func getConnectionLimit() int { return maxConnections }
