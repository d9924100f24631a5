package api

import "net"

// limitUnsentBytes does nothing, because Windows lacks TCP_NOTSENT_LOWAT.
func limitUnsentBytes(net.Conn) {}

func getConnectionLimit() int { return maxConnections }
