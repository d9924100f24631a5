package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strings"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
)

const (
	// GatewayTokenFile has the token of the network's gateways.
	GatewayTokenFile = "gateway.token"
	// gatewayCount members have a gateway, which suffices to pay and to answer.
	gatewayCount = 2
)

// StartGateway starts "EXECUTABLE gateway" for the member at memberIndex. It uses nodeURLs, and listens on address.
func (n *Network) StartGateway(executable string, memberIndex int, address string, nodeURLs []string, flags ...string) (*process.Process, error) {
	tokenPath, member := n.ResolvePath(GatewayTokenFile), n.Members[memberIndex]
	if _, err := os.Stat(tokenPath); errors.Is(err, fs.ErrNotExist) {
		if err := home.WritePrivateFile(tokenPath, []byte(home.NewToken()+"\n")); err != nil {
			return nil, err
		}
	}
	// The user's variables may name the credentials of another network.
	environment := []string{"MARROW_TOKEN_FILE=", "MARROW_CA="}
	if n.TokenFile != "" {
		flags = append(flags, "--token-file", n.ResolvePath(n.TokenFile), "--ca", n.ResolvePath(n.AuthorityFile))
	}
	return process.Start(n.ResolvePath(LogDirectory, "gateway-"+member.Name+".log"), environment, append([]string{
		executable, "gateway", "--listen", address, "--key", n.ResolvePath(member.Key), "--client-token-file", tokenPath,
		"--genesis", n.ResolvePath(n.GenesisFile), "--node", strings.Join(nodeURLs, ","),
	}, flags...)...)
}

// selectGatewayAddress returns one of the ports before the default ones. Beside other ports, it could take those of another network.
func (n *Network) selectGatewayAddress(memberIndex int) (string, error) {
	if address := joinAddress("127.0.0.1", home.DefaultAPIPort-gatewayCount+memberIndex); n.Spec.BasePort == home.DefaultAPIPort && probeAddress(address) == nil {
		return address, nil
	}
	listener, err := net.Listen("tcp", joinAddress("127.0.0.1", 0))
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// WaitForGateway returns once the gateway process at url is ready, or has exited.
func WaitForGateway(ctx context.Context, child *process.Process, url string) error {
	err := WaitUntil(ctx, func() error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
		if err != nil || !child.IsRunning() {
			return err
		}
		response, err := new(http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s/readyz has the status %d", url, response.StatusCode)
		}
		return nil
	})
	if err == nil && !child.IsRunning() {
		return fmt.Errorf("it has exited (%s)", child.DescribeExit())
	}
	return err
}

// startGateways returns the instructions for the gateways. A network is usable without them, as after the rotation of a key.
func (s *supervisor) startGateways(ctx context.Context, executable string, nodeURLs []string) string {
	const startSlots = 10
	ctx, cancel := context.WithTimeout(ctx, progressInterval+startSlots*s.Genesis.SlotDuration())
	defer cancel()
	var urls [gatewayCount]string
	for index := range urls {
		address, err := s.selectGatewayAddress(index)
		var child *process.Process
		if err == nil {
			child, err = s.StartGateway(executable, index, address, nodeURLs)
		}
		if urls[index] = "http://" + address; err == nil {
			s.gateways = append(s.gateways, child)
			err = WaitForGateway(ctx, child, urls[index])
		}
		if err != nil {
			return fmt.Sprintf("The gateway of %s is not ready: %v", s.Members[index].Name, err)
		}
	}
	return fmt.Sprintf(`Or pay through the gateway of %[1]s. That of %[2]s is %[4]s.

  curl %[3]s/v1/payments -H "Authorization: Bearer $(cat %[5]s)" \
    -d '{"id": "invoice-2", "to": "%[2]s", "amount": "12.50"}'`,
		s.Members[0].Name, s.Members[1].Name, urls[0], urls[1], s.quotePath(GatewayTokenFile))
}
