// Package cgroup finds the control groups of this process.
package cgroup

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
)

// Unified selects the hierarchy of version 2 in ListDirectories.
const Unified = ""

// ListDirectories returns the directories of the process's control group and of its visible ancestors, in the hierarchy
// of version 1 that has controller, or in the Unified one.
func ListDirectories(controller string) (directories []string) {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	groups, _ := process.Cgroups()
	mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup", "cgroup2"))
	for _, group := range groups {
		for _, mount := range mounts {
			path, err := filepath.Rel(mount.Root, group.Path)
			if err != nil || !filepath.IsLocal(path) || !isHierarchy(controller, &group, mount) {
				continue
			}
			for ; path != "."; path = filepath.Dir(path) {
				directories = append(directories, filepath.Join(mount.Mountpoint, path))
			}
			directories = append(directories, mount.Mountpoint)
		}
	}
	return directories
}

func isHierarchy(controller string, group *procfs.Cgroup, mount *mountinfo.Info) bool {
	if controller == Unified {
		return group.HierarchyID == 0 && mount.FSType == "cgroup2"
	}
	return slices.Contains(group.Controllers, controller) && slices.Contains(strings.Split(mount.VFSOptions, ","), controller)
}
