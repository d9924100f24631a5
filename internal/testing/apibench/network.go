package apibench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
)

const (
	validatorCount = 4
	// The last member is the one that floods.
	memberCount       = 16
	accountsPerMember = 1000
)

func runProgram(ctx context.Context, program string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w\n%s", program, arguments, err, output)
	}
	return nil
}

func (b *benchmark) createNetwork(ctx context.Context) error {
	basePort, err := devnet.FindBasePort(2 * validatorCount)
	if err != nil {
		return err
	}
	if err := runProgram(ctx, b.MarrowPath, "devnet", "--init-only", "--dir", b.Directory, "--base-port", strconv.Itoa(basePort),
		"--slot", b.Slot.String(), "--stakes", "1"+strings.Repeat(",1", validatorCount-1),
		"--members", strconv.Itoa(memberCount), "--accounts", strconv.Itoa(memberCount*accountsPerMember)); err != nil {
		return err
	}
	if b.network, err = devnet.Open(b.Directory); err != nil {
		return err
	}
	b.genesisHash = b.network.Genesis.Hash()
	b.keys, err = b.network.ReadMemberKeys()
	return errors.Join(err, b.enableTLS())
}

func (b *benchmark) loadHome(nodeIndex int) (*home.Home, error) {
	return home.Load(b.network.ResolvePath(b.network.Nodes[nodeIndex].Home))
}

// enableTLS edits the configuration as text, which keeps it valid for the release that wrote it.
func (b *benchmark) enableTLS() error {
	h, homeErr := b.loadHome(0)
	authority, authorityErr := home.NewAuthority()
	if err := errors.Join(homeErr, authorityErr); err != nil {
		return err
	}
	url := strings.Replace(b.network.Nodes[0].API, "http:", "https:", 1)
	b.clientConfig = client.Config{URLs: []string{url}, Genesis: b.network.Genesis, Token: home.NewToken(), RootCAs: x509.NewCertPool(), MaxAttempts: 1}
	b.clientConfig.RootCAs.AppendCertsFromPEM(authority.EncodeCertificate())
	h.Config.UseSecureAPI()
	config, err := os.ReadFile(h.ResolvePath(home.ConfigFile))
	if err != nil {
		return err
	}
	config = fmt.Appendf(nil, "api_token_file = %q\ntls_certificate_file = %q\ntls_key_file = %q\n%s", home.TokenFile, home.TLSCertificateFile, home.TLSKeyFile, config)
	return errors.Join(os.WriteFile(h.ResolvePath(home.ConfigFile), config, 0o600), h.SecureAPI(authority, b.clientConfig.Token))
}

func (b *benchmark) startNetwork(ctx context.Context) error {
	if b.OtherCPUs != "" {
		if err := runProgram(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", b.OtherCPUs, strconv.Itoa(os.Getpid())); err != nil {
			return err
		}
	}
	if err := b.createNetwork(ctx); err != nil {
		return err
	}
	for nodeIndex := range validatorCount {
		child, err := b.network.StartNode(nodeIndex, b.buildNodeCommand(nodeIndex)...)
		if err != nil {
			return err
		}
		b.nodes = append(b.nodes, child)
	}
	ctx, cancel := context.WithTimeout(ctx, client.MaxWait)
	defer cancel()
	nodeClient := b.connectClient(ctx)
	defer nodeClient.Close()
	return devnet.WaitUntil(ctx, func() error {
		_, err := devnet.CheckReady(ctx, nodeClient)
		return err
	})
}

func (b *benchmark) buildNodeCommand(nodeIndex int) []string {
	prefix, command := []string{"env", "GOMAXPROCS=2"}, []string{b.MarrowPath, "node"}
	if nodeIndex == 0 && b.APINodeCPUs != "" {
		prefix = append(prefix, "taskset", "--cpu-list", b.APINodeCPUs)
	}
	if nodeIndex == 0 && len(b.APINodeCommand) > 0 {
		command = b.APINodeCommand
	}
	return append(prefix, command...)
}

func (b *benchmark) stopNetwork() {
	process.StopAll(b.nodes)
	for nodeIndex := range b.nodes {
		if h, err := b.loadHome(nodeIndex); err == nil {
			_ = os.Remove(node.DigestPath(h)) // A host without tmpfs has no digest.
		}
	}
}

// newTransport returns a transport with its own connections, as a separate program has.
func (b *benchmark) newTransport() *http.Transport {
	const maxIdleConnections = 1 << 16
	return &http.Transport{
		TLSClientConfig:   &tls.Config{RootCAs: b.clientConfig.RootCAs, ClientSessionCache: tls.NewLRUClientSessionCache(1)},
		ForceAttemptHTTP2: !b.UsesHTTP1, MaxIdleConnsPerHost: maxIdleConnections,
		MaxConnsPerHost: b.MaxConnectionCount / b.ClientCount,
	}
}

func (b *benchmark) connectClient(ctx context.Context) *client.Client {
	config := b.clientConfig
	if b.UsesHTTP1 {
		config.Transport = b.newTransport()
	}
	nodeClient, _ := client.New(config) // Only a malformed URL fails.
	_, _ = nodeClient.GetStatus(ctx)    // The next request reports a failure.
	return nodeClient
}
