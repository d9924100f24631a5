package ed25519

// maxUnflushedEntries bounds the memory of a Stream, however rarely Flush is called.
// It is not less than any backend's getMinCombinedEntries.
const maxUnflushedEntries = 256

// Stream verifies the signatures of one block as they arrive, with a single verdict for all of them.
// Its memory and the work left for Verify are bounded for any number of signatures and keys.
// An abandoned Stream needs no cleanup. It is not safe for concurrent use.
type Stream struct {
	unflushed entryList
	// equation is nil while so few signatures were added that verifying them individually is faster.
	equation *combinedEquation
	failed   bool
}

// NewStream returns an empty Stream.
func NewStream() *Stream { return &Stream{} }

// Add appends the signature of the message prefix||body. It retains none of its arguments.
func (stream *Stream) Add(key *PublicKey, signature *Signature, prefix, body []byte) {
	stream.unflushed.add(key, signature, prefix, body)
	if stream.unflushed.len() >= maxUnflushedEntries {
		stream.Flush()
	}
}

// Flush does the work that need not wait for Verify.
func (stream *Stream) Flush() {
	if stream.equation == nil {
		if stream.unflushed.len() < activeBackend.getMinCombinedEntries() {
			return
		}
		stream.equation = newCombinedEquation()
	}
	stream.equation.addEntries(stream.unflushed.getEntries())
	stream.unflushed.reset()
}

// Verify reports whether every signature is valid, and ends the stream. Another call repeats the verdict.
func (stream *Stream) Verify() bool {
	stream.Flush()
	var valid bool
	if stream.equation != nil {
		valid = stream.equation.finish()
	} else {
		valid = activeBackend.appendInvalid(nil, stream.unflushed.getEntries(), 0) == nil
	}
	*stream = Stream{failed: stream.failed || !valid}
	return !stream.failed
}
