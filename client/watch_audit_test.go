package client_test

import (
	"bufio"
	"cmp"
	"io"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

// omitEvents returns a transport that removes the server-sent events that contain text.
func omitEvents(text string) editingTransport {
	return editStream(func(event string) string {
		if strings.Contains(event, text) {
			return ""
		}
		return event
	})
}

// editStream returns a transport that replaces each server-sent event, as it arrives.
func editStream(edit func(event string) string) editingTransport {
	return func(body io.Reader) io.Reader { return &eventFilter{source: bufio.NewReader(body), edit: edit} }
}

type eventFilter struct {
	source  *bufio.Reader
	edit    func(event string) string
	pending string
}

func (f *eventFilter) Read(output []byte) (int, error) {
	for event := ""; f.pending == ""; {
		line, err := f.source.ReadString('\n')
		if err != nil {
			return 0, err
		}
		if event += line; line == "\n" {
			f.pending, event = f.edit(event), ""
		}
	}
	count := copy(output, f.pending)
	f.pending = f.pending[count:]
	return count, nil
}

func TestResumedWatchDetectsALaterOmission(t *testing.T) {
	for omittedText, expectedError := range map[string]string{`"id":"later"`: "but the proven balance is", "no event": io.EOF.Error()} {
		t.Run(omittedText, func(t *testing.T) {
			network, node := startNetwork(t)
			network.FinalizeBlock(network.SignTransfer(0, 1, "a", 11, 0), network.SignTransfer(0, 1, "b", 22, 0))
			// The first audit downloads block 1 after its proof, and the second one block 65. The third one starts only after
			// the verdict of the second, so the last entry cannot cancel that.
			c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: routingTransport{
				"/v1/stream/entries": omitEvents(omittedText),
				"/v1/blocks/1/raw": editingTransport(func(body io.Reader) io.Reader {
					network.FinalizeBlock(network.SignTransfer(0, 1, "later", 44, 0))
					for range 63 {
						network.FinalizeBlock()
					}
					return body
				}),
				"/v1/blocks/65/raw": editingTransport(func(body io.Reader) io.Reader {
					for range 64 {
						network.FinalizeBlock()
					}
					return body
				}),
				"/v1/blocks/129/raw": editingTransport(func(body io.Reader) io.Reader {
					network.FinalizeBlock(network.SignTransfer(0, 1, "last", 88, 129))
					return body
				}),
			}})
			query := client.EntryQuery{Account: testnet.NewAccount(1, 0), Cursor: "1:0"}
			err := c.WatchEntries(apitest.NewContext(t, apitest.Timeout), query, func(entry *client.Entry) error {
				if entry.ID == "last" {
					return io.EOF
				}
				return nil
			})
			if !strings.Contains(err.Error(), expectedError) {
				t.Errorf("error is %v, expected one with %q", err, expectedError)
			}
		})
	}
}

func TestWatchContinuesWhileItDownloadsAProof(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock()
	ctx, handled := apitest.NewContext(t, apitest.Timeout), make(chan struct{})
	c := network.NewClient(client.Config{URLs: []string{node.URL}, MaxAttempts: 1, Transport: routingTransport{
		"/v1/balance-proof": editingTransport(func(body io.Reader) io.Reader {
			network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, 0))
			select {
			case <-handled:
			case <-ctx.Done():
			}
			return body
		}),
	}})
	apitest.AssertEqual(t, "error", c.WatchEntries(ctx, client.EntryQuery{Account: testnet.NewAccount(1, 0)}, func(*client.Entry) error {
		close(handled)
		return cmp.Or(ctx.Err(), io.EOF)
	}), io.EOF)
}
