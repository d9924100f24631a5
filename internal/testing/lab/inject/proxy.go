package inject

import (
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/node/p2p"
	"marlowe.example/marrow/types"
)

const (
	// helloKeyOffset is the offset of the dialer's transport key in the plaintext
	// hello of the peer protocol: after the magic, the version and the genesis hash.
	helloKeyOffset = 4 + 4 + 32
	// connectTimeout also bounds how long a dial into a partition holds a descriptor.
	connectTimeout = 2 * time.Second
	// helloTimeout allows for a dialer on an overloaded machine.
	helloTimeout     = 15 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// Route is one listener of a proxy. All dialers with different keys share it,
// so a network needs a number of ports that is linear in its size.
type Route struct {
	ListenAddress string
	TargetAddress string
	TargetNode    int
	// SourceNodes maps a dialer's transport key to its node index.
	SourceNodes map[types.PublicKey]int
}

// RunProxy forwards peer connections under the watcher's conditions until ctx ends.
func RunProxy(ctx context.Context, watcher *Watcher, routes []Route) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, route := range routes {
		group.Go(func() error {
			listener, err := p2p.Listen(route.ListenAddress)
			if err == nil {
				route.serveListener(ctx, watcher, listener)
			}
			return err
		})
	}
	return group.Wait()
}

func (r *Route) serveListener(ctx context.Context, watcher *Watcher, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		if source, err := listener.Accept(); err != nil {
			time.Sleep(acceptRetryDelay) // Descriptors become free as blocked dials time out.
		} else {
			go r.forwardConnection(watcher, source)
		}
	}
}

func (r *Route) forwardConnection(watcher *Watcher, source net.Conn) {
	hello := make([]byte, helloKeyOffset+len(types.PublicKey{}))
	timer := time.AfterFunc(helloTimeout, func() { source.Close() })
	_, err := io.ReadFull(source, hello)
	timer.Stop()
	sourceNode, isKnown := r.SourceNodes[types.PublicKey(hello[helloKeyOffset:])]
	outbound := &pipe{watcher: watcher, fromNode: sourceNode, toNode: r.TargetNode, input: source}
	inbound := &pipe{watcher: watcher, fromNode: r.TargetNode, toNode: sourceNode, output: source}
	// A TCP handshake needs both directions.
	deadline := time.After(connectTimeout)
	if err != nil || !isKnown || !outbound.waitUntilUnblocked(deadline) || !inbound.waitUntilUnblocked(deadline) {
		source.Close()
		return
	}
	target, err := (&net.Dialer{Timeout: connectTimeout, KeepAlive: -1}).Dial("tcp", r.TargetAddress)
	if err != nil {
		source.Close()
		return
	}
	outbound.output, inbound.input = target, target
	outbound.forwardChunk(hello)
	// New goroutines do not retain the stack that the dial has grown.
	go inbound.copyStream()
	go outbound.copyStream()
}
