package ed25519

// Stream verifies the signatures of one block as they arrive, with a single verdict for all of them.
// It is not safe for concurrent use.
type Stream struct {
	batch  Batch
	failed bool
}

// NewStream returns an empty Stream.
func NewStream() *Stream { return &Stream{} }

// Add appends the signature of the message prefix||body. It retains none of its arguments.
func (stream *Stream) Add(key *PublicKey, signature *Signature, prefix, body []byte) {
	stream.batch.Add(key, signature, prefix, body)
}

// Flush does the work that need not wait for Verify.
func (stream *Stream) Flush() {
	stream.failed = stream.failed || stream.batch.FindInvalid() != nil
	stream.batch.Reset()
}

// Verify reports whether every signature is valid, and ends the stream.
func (stream *Stream) Verify() bool {
	stream.Flush()
	return !stream.failed
}
