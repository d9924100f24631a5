package devnet

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

const (
	// Balances are in minor units. Hours of skewed load must not exhaust the other accounts.
	firstAccountBalance = 1_000_000_00
	otherAccountBalance = 100_000_000_00
	// maxConcurrentWriters lets the fsyncs of many key files share journal commits.
	maxConcurrentWriters = 64

	nodesDirectory     = "nodes"
	membersDirectory   = "members"
	digestsDirectory   = "digests"
	cooperativeKeyFile = "cooperative.key"
)

// builder holds what the homes of a new network share.
type builder struct {
	*Network
	// authority is nil if all hosts are loopback addresses.
	authority *home.Authority
	token     string
}

// Create writes a new network into directory. It overwrites nothing, and
// removes what it wrote if it fails.
func Create(directory string, spec Spec) (*Network, error) {
	spec, err := spec.Complete()
	if err != nil {
		return nil, err
	}
	b := builder{Network: &Network{Directory: directory, Manifest: Manifest{
		Version: manifestVersion, GenesisFile: home.GenesisFile, CooperativeKey: cooperativeKeyFile, Spec: spec,
	}}}
	ownedNames := []string{manifestFile, nodesDirectory, membersDirectory, digestsDirectory, cooperativeKeyFile, home.GenesisFile, home.TokenFile, home.AuthorityFile}
	for _, name := range ownedNames {
		if _, err := os.Lstat(b.ResolvePath(name)); err == nil {
			return nil, fmt.Errorf("cannot create a network in %s: it already contains %s", directory, name)
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// Of two concurrent calls, only one passes this Mkdir.
	if err := os.Mkdir(b.ResolvePath(membersDirectory), 0o700); err != nil {
		return nil, err
	}
	if err := b.writeNetwork(); err != nil {
		for _, name := range ownedNames {
			err = errors.Join(err, os.RemoveAll(b.ResolvePath(name)))
		}
		return nil, err
	}
	return b.Network, nil
}

func (b *builder) writeNetwork() error {
	for _, step := range []func() error{b.initializeGenesis, b.createDigestDirectory, b.writeCredentials, b.writeKeys, b.writeGenesis} {
		if err := step(); err != nil {
			return err
		}
	}
	// The manifest is last: its presence marks a complete network.
	return b.WriteManifest()
}

// WriteManifest replaces the network's devnet.json.
func (n *Network) WriteManifest() error { return WriteJSON(n.ResolvePath(manifestFile), n.Manifest) }

func (b *builder) initializeGenesis() error {
	deposits, err := ComputeDeposits(b.Spec.Stakes)
	if err != nil {
		return err
	}
	g := types.NewGenesis(time.Now().Add(-b.Spec.GenesisAge))
	g.Currency = "EUR"
	g.SlotMilliseconds = uint32(b.Spec.Slot.Milliseconds())
	g.UnbondingBlocks = g.CountSlots(b.Spec.Unbonding)
	g.OwnerKeyDelayBlocks = g.UnbondingBlocks
	g.MinDeposit = min(g.MinDeposit, slices.Min(deposits))
	g.MaxDeposit = max(g.MaxDeposit, 2*slices.Max(deposits))
	g.MaxMemberDeposit = max(g.MaxMemberDeposit, g.MaxDeposit)
	for index := range b.Spec.MemberCount {
		name := "member" + strconv.Itoa(index)
		b.Members = append(b.Members, Member{Name: name, Key: path.Join(membersDirectory, name+".key")})
		g.Members = append(g.Members, types.GenesisMember{
			Name: name, AccountCount: uint32((b.Spec.AccountCount-1)/b.Spec.MemberCount + 1),
			Balance: firstAccountBalance, OtherBalance: otherAccountBalance,
		})
	}
	for index, deposit := range deposits {
		g.Validators = append(g.Validators, types.GenesisValidator{Member: g.Members[index].Name, Deposit: deposit})
		b.Nodes = append(b.Nodes, Node{Index: types.NodeID(index)})
	}
	for _, index := range b.Spec.ArchiveNodes {
		g.ArchiveNodes = append(g.ArchiveNodes, types.ArchiveNode{Node: index, FailureDomain: fmt.Sprint("site", index)})
	}
	for _, index := range b.Spec.Pairs {
		b.Nodes = append(b.Nodes, Node{Index: index})
	}
	g.LimitBlocksByAccounts()
	b.Genesis = g
	return nil
}

func (b *builder) createDigestDirectory() error {
	if b.Spec.DigestStore != string(apitypes.DigestStoreDirectory) {
		return nil
	}
	return os.Mkdir(b.ResolvePath(digestsDirectory), 0o700)
}

func (b *builder) writeCredentials() (err error) {
	if !slices.ContainsFunc(b.Spec.Hosts, func(host string) bool { return !home.IsLoopback(joinAddress(host, 0)) }) {
		return nil
	}
	if b.authority, err = home.NewAuthority(); err != nil {
		return err
	}
	b.token, b.TokenFile, b.AuthorityFile = home.NewToken(), home.TokenFile, home.AuthorityFile
	return errors.Join(
		home.WritePrivateFile(b.ResolvePath(b.TokenFile), []byte(b.token+"\n")),
		os.WriteFile(b.ResolvePath(b.AuthorityFile), b.authority.EncodeCertificate(), 0o644))
}

func (b *builder) writeKeys() error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentWriters)
	group.Go(func() error { return b.writeMemberKey(b.CooperativeKey, &b.Genesis.CooperativeKey) })
	for index, member := range b.Members {
		group.Go(func() error { return b.writeMemberKey(member.Key, &b.Genesis.Members[index].OwnerKey) })
	}
	for index := range b.Genesis.Validators {
		group.Go(func() error { return b.writeValidator(index) })
	}
	return group.Wait()
}

func (b *builder) writeMemberKey(keyFile string, publicKey *types.PublicKey) error {
	key, err := types.GenerateKey()
	if err != nil {
		return err
	}
	*publicKey = key.PublicKey()
	return home.WriteSigningKey(b.ResolvePath(keyFile), key, "")
}

func (b *builder) writeValidator(index int) error {
	transportKey, transportErr := types.GenerateKey()
	validatorKey, validatorErr := bls.GenerateKey(rand.Reader)
	if err := errors.Join(transportErr, validatorErr); err != nil {
		return err
	}
	validator := &b.Genesis.Validators[index]
	validator.Key, validator.ProofOfPossession, validator.TransportKey = validatorKey.PublicKey(), validatorKey.ProvePossession(), transportKey.PublicKey()
	keys := home.Home{TransportKey: transportKey, ValidatorKey: validatorKey}
	err := b.writeHome(index, keys)
	if err == nil {
		err = b.registerIncarnation(index)
	}
	if pairIndex := slices.Index(b.Spec.Pairs, types.NodeID(index)); err == nil && pairIndex >= 0 {
		return b.writeHome(b.Spec.ValidatorCount+pairIndex, keys)
	}
	return err
}

// registerIncarnation lets the first host of a validator launch without an operator. A real network
// must not do that, because a copy of the unused home would count as registered too.
func (b *builder) registerIncarnation(index int) error {
	id := &b.Genesis.Validators[index].Incarnation
	_, _ = rand.Read(id[:]) // It never fails.
	path := b.ResolvePath(b.Nodes[index].Home, home.DataSubdirectory, replica.WatermarksFile)
	return signer.ProvisionIncarnation(vfs.Default, path, *id)
}

func (b *builder) writeHome(nodeIndex int, h home.Home) error {
	node, apiPort := &b.Nodes[nodeIndex], b.Spec.BasePort+2*nodeIndex
	node.Home = path.Join(nodesDirectory, strconv.Itoa(nodeIndex))
	node.Host = b.Spec.Hosts[nodeIndex%len(b.Spec.Hosts)]
	node.API, node.Peer = "http://"+joinAddress(node.Host, apiPort), joinAddress(node.Host, apiPort+1)
	validator := &b.Genesis.Validators[node.Index]
	validator.Addresses = append(validator.Addresses, node.Peer)

	listenHost := node.Host
	if !home.IsLoopback(node.Peer) {
		// A machine's own name may resolve to loopback there, or to an address behind NAT.
		listenHost = ""
	}
	h.Directory, h.Config = b.ResolvePath(node.Home), home.NewConfig()
	h.Config.DigestStore = b.Spec.resolveDigestStore()
	h.Config.APIListen, h.Config.PeerListen = joinAddress(listenHost, apiPort), joinAddress(listenHost, apiPort+1)
	if b.authority == nil {
		return home.Create(&h, "")
	}
	node.API = "https://" + joinAddress(node.Host, apiPort)
	h.Config.UseSecureAPI()
	if err := home.Create(&h, ""); err != nil {
		return err
	}
	return h.SecureAPI(b.authority, b.token, node.Host)
}

// writeGenesis uses hard links: 1,000 homes share one copy of a large file,
// and a home that is copied elsewhere alone is still complete.
func (b *builder) writeGenesis() error {
	original := b.ResolvePath(b.GenesisFile)
	if err := errors.Join(b.Genesis.Validate(), WriteJSON(original, b.Genesis)); err != nil {
		return err
	}
	for _, node := range b.Nodes {
		link := b.ResolvePath(node.Home, home.GenesisFile)
		if os.Link(original, link) == nil {
			continue
		}
		// Some file systems have no hard links.
		if err := WriteJSON(link, b.Genesis); err != nil {
			return err
		}
	}
	return nil
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// WriteJSON writes value to path as indented JSON.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
