package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
)

type containerProbe struct {
	HTTPGet struct{ Scheme, Port, Path string } `yaml:"httpGet"`
}

type podContainer struct {
	Args  []string
	Env   []struct{ Name, Value string }
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Startup   containerProbe `yaml:"startupProbe"`
	Liveness  containerProbe `yaml:"livenessProbe"`
	Readiness containerProbe `yaml:"readinessProbe"`
	Mounts    []struct {
		Name    string
		Path    string `yaml:"mountPath"`
		SubPath string `yaml:"subPath"`
	} `yaml:"volumeMounts"`
}

type podSpec struct {
	Security struct {
		User    int `yaml:"runAsUser"`
		FSGroup int `yaml:"fsGroup"`
	} `yaml:"securityContext"`
	Containers []podContainer
	Volumes    []struct {
		Name   string
		Secret struct {
			Name string      `yaml:"secretName"`
			Mode os.FileMode `yaml:"defaultMode"`
		}
	}
}

// kubernetesObject has the tested fields of both a StatefulSet and a Service.
type kubernetesObject struct {
	Spec struct {
		Template struct{ Spec podSpec }
		Claims   []struct{ Metadata struct{ Name string } } `yaml:"volumeClaimTemplates"`
		Ports    []struct {
			TargetPort string `yaml:"targetPort"`
		}
		PublishesUnready bool `yaml:"publishNotReadyAddresses"`
	}
}

func readRepositoryFile(path string) string {
	return string(testnet.Must(os.ReadFile(filepath.Join(repositoryDirectory, path))))
}

func (w *workspace) parseManifest(text string) (objects []kubernetesObject) {
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var object kubernetesObject
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			return objects
		}
		w.requireNoError(err)
		objects = append(objects, object)
	}
}

func TestDockerfileAgreesWithTheModuleAndTheManifest(t *testing.T) {
	w := newWorkspace(t)
	dockerfile := readRepositoryFile("deploy/Dockerfile")
	objects := w.parseManifest(readRepositoryFile("deploy/kubernetes.yaml"))
	pod := objects[0].Spec.Template.Spec
	container := pod.Containers[0]
	goVersion := regexp.MustCompile(`\ngo (\d+\.\d+)`).FindStringSubmatch(readRepositoryFile("go.mod"))[1]
	build := regexp.MustCompile(`CGO_ENABLED=0 go build .*-o (\S+) (\S+)\n`).FindStringSubmatch(dockerfile)
	w.requireEqual("the built package", filepath.Join(repositoryDirectory, build[2]), "../../cmd/marrow")
	w.requireSubstrings(dockerfile,
		"FROM golang:"+goVersion+" AS build\n",
		"COPY --from=build "+build[1]+" /usr/local/bin/marrow\n", `ENTRYPOINT ["/usr/local/bin/marrow"]`,
		`CMD ["`+strings.Join(container.Args, `", "`)+`"]`,
		fmt.Sprintf("USER %d:%d\n", pod.Security.User, pod.Security.FSGroup),
		fmt.Sprintf("EXPOSE %d %d\n", home.DefaultAPIPort, home.DefaultPeerPort))
	w.requireEqual("ports", container.Ports,
		fmt.Sprintf("[{api %d} {peers %d}]", home.DefaultAPIPort, home.DefaultPeerPort))
	peerService, apiService := objects[1].Spec, objects[2].Spec
	w.requireEqual("peer service", fmt.Sprint(peerService.Ports, peerService.PublishesUnready), "[{peers}] true")
	w.requireEqual("API service", fmt.Sprint(apiService.Ports, apiService.PublishesUnready), "[{api}] false")
	w.requireSubstrings(readRepositoryFile("docs/containers.md"), "secret generic "+pod.Volumes[0].Secret.Name+" ")
}

// mountVolumes builds the file tree of the pod from the home in "node". Symbolic links replace the claims' mounts.
func (w *workspace) mountVolumes(statefulSet *kubernetesObject) {
	pod := &statefulSet.Spec.Template.Spec
	for _, claim := range statefulSet.Spec.Claims {
		w.requireNoError(os.Mkdir(w.resolvePath(claim.Metadata.Name), 0o770))
	}
	for _, mount := range pod.Containers[0].Mounts {
		if secret := pod.Volumes[0]; mount.Name == secret.Name {
			const script = `mkdir -p %[1]s/..data; install -m %[2]o node/* %[1]s/..data; cd %[1]s; ln -s ..data/* .`
			w.runScript(fmt.Sprintf(script, mount.Path, secret.Secret.Mode))
			continue
		}
		source := filepath.Join(w.resolvePath(mount.Name), mount.SubPath)
		if mount.SubPath != "" {
			w.requireNoError(os.Mkdir(source, 0o770))
		}
		w.requireNoError(os.Symlink(source, mount.Path))
	}
}

// isProbeSuccessful verifies no certificate, like the kubelet.
func (w *workspace) isProbeSuccessful(container *podContainer, probe containerProbe) bool {
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	w.requireEqual("port of the probe", probe.HTTPGet.Port, container.Ports[0].Name)
	url := fmt.Sprintf("%s://127.0.0.1:%d%s", probe.HTTPGet.Scheme, container.Ports[0].Number, probe.HTTPGet.Path)
	response, err := (&http.Client{Transport: transport}).Get(url)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestValidatorRunsAsTheKubernetesManifestDescribes(t *testing.T) {
	w := newWorkspace(t)
	basePort := w.findBasePort(2)
	relocator := strings.NewReplacer("/var/lib/", w.resolvePath("root")+"/",
		fmt.Sprint(home.DefaultAPIPort), fmt.Sprint(basePort),
		fmt.Sprint(home.DefaultPeerPort), fmt.Sprint(basePort+1))
	statefulSet := &w.parseManifest(relocator.Replace(readRepositoryFile("deploy/kubernetes.yaml")))[0]
	container := &statefulSet.Spec.Template.Spec.Containers[0]
	peerAddress := fmt.Sprint("127.0.0.1:", basePort+1)
	page := relocator.Replace(readRepositoryFile("docs/containers.md"))
	block := shellBlockPattern.FindAllStringSubmatch(page, -1)[2][1]
	initCommand, installCommands, _ := strings.Cut(block, "\n")
	w.environment = []string{"PATH=" + filepath.Dir(marrowPath) + ":" + os.Getenv("PATH")}
	w.runScript(initCommand+" --peer-listen "+peerAddress,
		"marrow keys generate owner.key", "marrow keys generate cooperative.key",
		"marrow genesis entry acme --key owner.key --balance 100 --home node --deposit 20000 >entry --address "+
			peerAddress)
	genesis := w.runJSON(0, "genesis create entry --cooperative-key cooperative.key --slot", testSlot.String())
	w.runScript(strings.Replace(installCommands, "HASH", genesis["hash"].(string), 1))
	w.mountVolumes(statefulSet)
	for _, variable := range container.Env {
		w.environment = append(w.environment, variable.Name+"="+variable.Value)
	}
	homeDirectory := container.Args[len(container.Args)-1]
	homeEntries := w.runScript("ls -A " + homeDirectory)
	startPod := func() *process.Process {
		command := append([]string{marrowPath}, container.Args...)
		pod := testnet.Must(process.Start(w.resolvePath("pod.log"), nil, command...))
		t.Cleanup(func() { pod.Stop() })
		w.waitUntil("the startup probe succeeds", func() bool {
			return w.isProbeSuccessful(container, container.Startup)
		})
		return pod
	}
	waitForReadiness := func() {
		w.waitUntil("the pod is ready", func() bool { return w.isProbeSuccessful(container, container.Readiness) })
	}

	// A launch waits for a confirmation, which must not fail the liveness probe.
	pod, url := startPod(), container.Env[0].Value
	w.waitForCode(url)
	w.requireEqual("liveness", w.isProbeSuccessful(container, container.Liveness), true)
	w.requireEqual("readiness", w.isProbeSuccessful(container, container.Readiness), false)
	w.confirmDisk(url, homeDirectory)
	waitForReadiness()
	w.waitForStatus(url, "Persistent stores: 100.0%")

	// A new pod has an empty tmpfs, and needs no confirmation.
	pod.Stop()
	w.clearTmpfs(testnet.Must(filepath.Rel(w.directory, homeDirectory)))
	startPod()
	waitForReadiness()
	w.runMarrow(0, "transfer --to treasury --amount 1 --key owner.key")
	w.requireEqual("entries of the read-only home", w.runScript("ls -A "+homeDirectory), homeEntries)
}
