package erofs

// An Inode is an entry of an image. Number is what stat reports.
type Inode struct {
	Path   string
	Number uint32
}

// ListInodes returns the files and symbolic links of the image, after Build.
func (l *Layout) ListInodes() []Inode {
	inodes := make([]Inode, len(l.files))
	var numberFlag uint32
	if l.image.Redirects != nil {
		numberFlag = metaboxNumberFlag
	}
	for index, file := range l.files {
		inodes[index] = Inode{file.entry.Path, uint32(file.nid) | numberFlag}
	}
	return inodes
}

// ListDirectoryInodes returns the directories of the image.
func (l *Layout) ListDirectoryInodes() []Inode { return l.directories }
