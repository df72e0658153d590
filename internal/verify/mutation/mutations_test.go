package mutation

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalImportPath = "github.com/tervola/quorate/internal"

// listedPackage is a record of `go list`. Export is the path of the compiled package.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

func listPackages(t *testing.T) map[string]listedPackage {
	arguments := []string{"list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles"}
	for _, name := range testedPackages {
		arguments = append(arguments, path.Join(internalImportPath, name))
	}
	output, err := runGo(t.Context(), arguments...)
	require.NoError(t, err)
	packages := map[string]listedPackage{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		require.NoError(t, decoder.Decode(&listed))
		packages[listed.ImportPath] = listed
	}
	return packages
}

// A rename can leave a mutation's original text intact and break its replacement, so the result is type-checked too.
func TestEveryMutationAppliesAndCompiles(t *testing.T) {
	t.Chdir("../../..")
	packages, fileSet := listPackages(t), token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(importPath string) (io.ReadCloser, error) {
		return os.Open(packages[importPath].Export)
	})}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			mutated, err := m.mutateSource()
			require.NoError(t, err)
			listed := packages[path.Join(internalImportPath, path.Dir(m.file))]
			require.Contains(t, listed.GoFiles, path.Base(m.file), "none of testedPackages is built from this file")
			sources := map[string]any{path.Base(m.file): mutated} // The parser reads the other files itself.
			var files []*ast.File
			for _, name := range listed.GoFiles {
				file, err := parser.ParseFile(fileSet, filepath.Join(listed.Dir, name), sources[name], 0)
				require.NoError(t, err)
				files = append(files, file)
			}
			_, err = config.Check(listed.ImportPath, fileSet, files, nil)
			require.NoError(t, err)
		})
	}
}
