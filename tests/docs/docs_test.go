// Package docs_test checks the README's examples, the documents' links and the alert rules against the product.
package docs_test

import (
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const (
	rootDirectory = "../.."
	testTimeout   = time.Minute
	pollInterval  = 200 * time.Millisecond
)

var (
	consolePattern = regexp.MustCompile("(?s)```console(\n.*?)```")
	// variablePattern matches the receipt fields that differ between runs.
	variablePattern = regexp.MustCompile(`(?m)^(position|confirmed_by|leader) +\S+$`)
	linkPattern     = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	runbookPattern  = regexp.MustCompile(`runbook: (\S+)#(\S+)`)
	headingPattern  = regexp.MustCompile(`(?m)^#+ (.+)$`)
	metricPattern   = regexp.MustCompile(`quorate_\w+`)
	// punctuationPattern matches the characters that a heading's anchor omits.
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

func readDocument(t *testing.T, path string) string {
	data, err := os.ReadFile(filepath.Join(rootDirectory, path))
	require.NoError(t, err)
	return strings.ReplaceAll(string(data), "\r\n", "\n")
}

// listPages returns the paths of the Markdown files below directory.
func listPages(t *testing.T, directory string) []string {
	var pages []string
	require.NoError(t, fs.WalkDir(os.DirFS(rootDirectory), directory, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".md" {
			pages = append(pages, path)
		}
		return err
	}))
	require.NotEmpty(t, pages)
	return pages
}

func normalizeOutput(output string) string {
	return variablePattern.ReplaceAllString(strings.TrimSpace(output), "$1")
}

func TestReadmeExamples(t *testing.T) {
	directory := t.TempDir()
	cluster := clustertest.StartCluster(t, devcluster.Options{Directory: filepath.Join(directory, "quorate-dev")})
	address := cluster.GetManifest().GetDataNodes()[0].ClientAddress
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	environment := []string{
		"QUORATE_ADDR=" + address, "PATH=" + filepath.Dir(clustertest.GetExecutable()) + ":" + os.Getenv("PATH"),
	}

	blocks := consolePattern.FindAllStringSubmatch(readDocument(t, "README.md"), -1)
	require.NotEmpty(t, blocks)
	for _, block := range blocks {
		for _, example := range strings.Split(block[1], "\n$ ")[1:] {
			commandLine, expected, _ := strings.Cut(example, "\n")
			if _, err := exec.LookPath("redis-cli"); err != nil && strings.HasPrefix(commandLine, "redis-cli") {
				t.Logf("skipped, because redis-cli is not installed: %s", commandLine)
				continue
			}
			// Every example is idempotent. Repeating it stands for the time that a reader takes to type.
			require.EventuallyWithT(t, func(collector *assert.CollectT) {
				command := exec.CommandContext(t.Context(), "sh", "-c", strings.ReplaceAll(commandLine, "7400", port))
				command.Dir = directory
				command.Env = environment
				output, err := command.CombinedOutput()
				assert.Equal(collector, normalizeOutput(expected), normalizeOutput(string(output)))
				assert.Equal(collector, strings.Contains(expected, "error:"), err != nil, "exit status: %v", err)
			}, testTimeout, pollInterval, commandLine)
		}
	}
}

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	cluster := clustertest.StartCluster(t, devcluster.Options{
		Groups: "a=1", NoWitness: true, RouterCount: 1, ReadReplicas: "dr=1",
	})
	address := cluster.GetManifest().Nodes[0].ClientAddress
	createConsumer := exec.CommandContext(t.Context(), clustertest.GetExecutable(), "changes", "--consumer", "mail",
		"--addr", address)
	require.NoError(t, createConsumer.Run())
	var names []string
	for _, page := range append(listPages(t, "docs/operations"), "deploy/alerts.yml") {
		names = append(names, metricPattern.FindAllString(readDocument(t, page), -1)...)
	}
	require.NotEmpty(t, names)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		manifest := cluster.GetManifest()
		nodePage := fetchMetrics(collector, manifest.Nodes[0].HTTPAddress)
		routerPage := fetchMetrics(collector, manifest.Routers[0].HTTPAddress)
		for _, name := range names {
			page := nodePage
			if strings.HasPrefix(name, "quorate_router_") {
				page = routerPage
			}
			require.Contains(collector, page, "# TYPE "+name+" ")
		}
	}, testTimeout, pollInterval)
}

func fetchMetrics(t require.TestingT, address string) string {
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(page)
}

func TestLinksResolve(t *testing.T) {
	for _, page := range slices.Concat(listPages(t, "docs"), listPages(t, "internal"), []string{
		"README.md", "CHANGELOG.md",
	}) {
		for _, link := range linkPattern.FindAllStringSubmatch(readDocument(t, page), -1) {
			target := page
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			checkLink(t, page, target, link[2])
		}
	}
	for _, link := range runbookPattern.FindAllStringSubmatch(readDocument(t, "deploy/alerts.yml"), -1) {
		checkLink(t, "deploy/alerts.yml", link[1], link[2])
	}
}

func checkLink(t *testing.T, page, target, anchor string) {
	_, err := os.Stat(filepath.Join(rootDirectory, target))
	if !assert.NoError(t, err, "link in %s", page) || anchor == "" {
		return
	}
	var anchors []string
	for _, heading := range headingPattern.FindAllStringSubmatch(readDocument(t, target), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""),
			" ", "-"))
	}
	assert.Contains(t, anchors, anchor, "link from %s to %s", page, target)
}
