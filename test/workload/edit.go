package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
)

const (
	// reservedPrefix starts the top-level names that random edits leave alone.
	reservedPrefix = "_"
	// Above targetEntryCount entries, half of the edits are deletions.
	targetEntryCount = 30
	maxParentDepth   = 3
)

// Few names make edits collide. Some of them mean something to union file systems, shells or JSON.
var names = []string{"a", "b", "a.c", ".wh.x", ".wh..wh..opq", "\xff\xfe", "new\nline \\"}

// Edit is a file operation that has the same effect on any two equal trees.
type Edit struct {
	Description string
	Apply       func(root string) error
}

func newEdit(description string, apply func(root string) error, arguments ...any) Edit {
	return Edit{fmt.Sprintf(description, arguments...), apply}
}

func joinEdits(edits ...Edit) Edit {
	var descriptions []string
	for _, edit := range edits {
		descriptions = append(descriptions, edit.Description)
	}
	return Edit{strings.Join(descriptions, ", "), func(root string) error {
		for _, edit := range edits {
			if err := edit.Apply(root); err != nil {
				return err
			}
		}
		return nil
	}}
}

// editChooser draws edits for one state of a tree. An edit may fail, such as a rename onto a directory that has children.
type editChooser struct {
	*rand.Rand
	all, files, directories []string
}

// ChooseEdit returns a random edit of the tree in directory.
func ChooseEdit(random *rand.Rand, directory string) (Edit, error) {
	c := &editChooser{Rand: random}
	err := tree.Walk(directory, func(relativePath string, entry fs.DirEntry) error {
		if strings.HasPrefix(relativePath, reservedPrefix) {
			return nil
		}
		c.all = append(c.all, relativePath)
		if entry.IsDir() {
			c.directories = append(c.directories, relativePath)
		} else if entry.Type().IsRegular() {
			c.files = append(c.files, relativePath)
		}
		return nil
	})
	slices.Sort(c.all)
	slices.Sort(c.files)
	slices.Sort(c.directories)
	return c.chooseEdit(), err
}

func chooseOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (c *editChooser) chooseEdit() Edit {
	if len(c.files) == 0 || len(c.directories) == 0 {
		return c.replacePath(c.chooseChild())
	}
	existing, file, directory := chooseOne(c.Rand, c.all...), chooseOne(c.Rand, c.files...), chooseOne(c.Rand, c.directories...)
	if len(c.all) > targetEntryCount && c.IntN(2) == 0 {
		return removePath(existing)
	}
	switch other := c.chooseChild(); c.IntN(20) {
	case 0:
		return removePath(existing)
	case 1:
		return c.replacePath(existing)
	case 2:
		return joinEdits(removePath(directory), makeDirectory(directory), c.writeFile(path.Join(directory, chooseOne(c.Rand, names...))))
	case 3:
		return renamePath(existing, other, 0)
	case 4, 5:
		return renamePath(directory, other, 0)
	case 6:
		return joinEdits(removePath(other), renamePath(existing, other, 0))
	case 7:
		return renamePath(existing, chooseOne(c.Rand, c.all...), unix.RENAME_EXCHANGE)
	case 8:
		return c.writeFile(file)
	case 9:
		return c.overwriteByte(file)
	case 10:
		return c.resizeFile(file)
	case 11:
		return changeMode(file, chooseOne[fs.FileMode](c.Rand, 0o600, 0o644, 0o755))
	case 12:
		return changeMode(directory, chooseOne[fs.FileMode](c.Rand, 0o700, 0o755, 0o777|fs.ModeSticky))
	case 13:
		return c.touchPath(file)
	case 14:
		return newEdit("link %q %q", func(root string) error { return os.Link(filepath.Join(root, file), filepath.Join(root, other)) }, file, other)
	case 15, 16:
		return makeDirectory(other)
	default:
		if slices.Contains(c.all, other) && !slices.Contains(c.files, other) {
			return makeDirectory(other)
		}
		return c.replacePath(other)
	}
}

// chooseChild returns a path, new or not, whose parent is a directory.
func (c *editChooser) chooseChild() string {
	parent := chooseOne(c.Rand, append([]string{""}, c.directories...)...)
	for strings.Count(parent, "/") >= maxParentDepth {
		parent = path.Dir(parent)
	}
	return path.Join(parent, chooseOne(c.Rand, names...))
}

func (c *editChooser) replacePath(target string) Edit {
	switch c.IntN(6) {
	case 0:
		linkTarget := chooseOne(c.Rand, "a", "../b", "missing\xff")
		link := newEdit("symlink %q to %q", func(root string) error { return os.Symlink(linkTarget, filepath.Join(root, target)) }, target, linkTarget)
		return joinEdits(removePath(target), link, c.touchPath(target))
	case 1, 2:
		return joinEdits(removePath(target), makeDirectory(target))
	default:
		return joinEdits(removePath(target), c.writeFile(target))
	}
}

func (c *editChooser) chooseTime() time.Time { return time.Unix(0, c.Int64N(1<<61)) }

// writeFile sometimes repeats content, and sometimes writes more than a commit carries inline.
func (c *editChooser) writeFile(target string) Edit {
	content := tree.Content{
		Seed: chooseOne(c.Rand, 1, c.Uint64(), c.Uint64()), Size: chooseOne[int64](c.Rand, 0, 1, 100, 100, 100, 4096, 5000, 5000, 300_000, 700_000),
	}
	return WriteFile(tree.File{Path: target, Mode: 0o644, Modified: c.chooseTime(), Content: content})
}

// WriteFile creates or overwrites a regular file.
func WriteFile(file tree.File) Edit {
	return newEdit("write %q %+v", func(root string) error { return tree.WriteFile(root, file) }, file.Path, file.Content)
}

// overwriteByte keeps the size and restores the modification time.
func (c *editChooser) overwriteByte(target string) Edit {
	position, value := c.Int64(), byte(c.Int())
	return newEdit("overwrite one byte of %q", func(root string) error {
		fullPath := filepath.Join(root, target)
		info, err := os.Stat(fullPath)
		if err != nil || info.Size() == 0 {
			return err
		}
		file, err := os.OpenFile(fullPath, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte{value}, position%info.Size())
		return errors.Join(err, file.Close(), tree.SetModifiedTime(fullPath, info.ModTime()))
	}, target)
}

func (c *editChooser) resizeFile(target string) Edit {
	size := chooseOne[int64](c.Rand, 0, 50, 4096, 256<<10, 400_000)
	return joinEdits(newEdit("truncate %q to %d", func(root string) error { return os.Truncate(filepath.Join(root, target), size) }, target, size),
		c.touchPath(target))
}

func (c *editChooser) touchPath(target string) Edit {
	modified := c.chooseTime()
	return newEdit("touch %q", func(root string) error { return tree.SetModifiedTime(filepath.Join(root, target), modified) }, target)
}

func changeMode(target string, mode fs.FileMode) Edit {
	return newEdit("chmod %q %v", func(root string) error { return os.Chmod(filepath.Join(root, target), mode) }, target, mode)
}

func makeDirectory(target string) Edit {
	return newEdit("mkdir %q", func(root string) error { return os.Mkdir(filepath.Join(root, target), 0o755) }, target)
}

func removePath(target string) Edit {
	return newEdit("remove %q", func(root string) error { return os.RemoveAll(filepath.Join(root, target)) }, target)
}

// renamePath calls rename(2) itself, since os.Rename refuses an empty directory as the target.
func renamePath(from, to string, flags uint) Edit {
	return newEdit("rename %q %q flags=%d", func(root string) error {
		return unix.Renameat2(unix.AT_FDCWD, filepath.Join(root, from), unix.AT_FDCWD, filepath.Join(root, to), flags)
	}, from, to, flags)
}

// GenerateTree fills directory with an empty journal and the result of editCount random edits.
func GenerateTree(random *rand.Rand, directory string, editCount int) error {
	for range editCount {
		edit, err := ChooseEdit(random, directory)
		if err != nil {
			return err
		}
		_ = edit.Apply(directory) // Some edits do not apply.
	}
	return os.WriteFile(filepath.Join(directory, history.JournalPath), nil, 0o644)
}
