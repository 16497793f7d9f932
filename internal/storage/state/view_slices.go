package state

// A step passes one of a generation's changed paths. stepsPerSlice take a few milliseconds.
const stepsPerRead, stepsPerSlice = 4, 8192

type readSlicer struct {
	beginSlice func(workspaceName string) error
	// workspaceName is that of the first workspace that the View has read.
	workspaceName string
	stepCount     int
}

// SliceReads makes v call beginSlice after every stepsPerSlice steps, with the name of the first workspace that it has read, if any.
// beginSlice may block. Its error ends the method that is reading.
func (v *View) SliceReads(beginSlice func(workspaceName string) error) {
	v.counts.slicer = &readSlicer{beginSlice: beginSlice}
}

func (c *accessCounts) addRead() {
	c.reads++
	c.addSliceSteps(stepsPerRead)
}

func (c *accessCounts) addSliceSteps(stepCount int) {
	if c.slicer == nil {
		return
	}
	if c.slicer.stepCount += stepCount; c.slicer.stepCount >= stepsPerSlice {
		c.slicer.stepCount = 0
		abortOnError(c.slicer.beginSlice(c.slicer.workspaceName))
	}
}

func (c *accessCounts) recordWorkspace(name string) {
	if c.slicer != nil && c.slicer.workspaceName == "" {
		c.slicer.workspaceName = name
	}
}
