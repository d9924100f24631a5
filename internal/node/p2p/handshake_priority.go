package p2p

import "runtime"

// maxRunnableHandshakes take about a quarter of the processor beside a goroutine that never blocks.
const maxRunnableHandshakes = 8

var runnableHandshakes = make(chan struct{}, maxRunnableHandshakes)

// yieldHandshake precedes each step of a handshake. Go runs goroutines in the order in which they become
// ready, so each event of consensus would otherwise wait for a step of every handshake in progress.
// No permit is held during I/O, so a stalled handshake delays no other.
func yieldHandshake() {
	runnableHandshakes <- struct{}{}
	runtime.Gosched()
	<-runnableHandshakes
}
