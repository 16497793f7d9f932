package cache

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

const formatVersion = 1

// holder is a persisted pin.
type holder struct {
	pin    *Pin
	record *pb.CacheHolder
	// inherited is set while the pin is that of an earlier process.
	inherited bool
}

// loadState replays the state log, after the slots were created from the directory.
func (c *Cache) loadState() error {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return err
	}
	c.bootID = string(bootID)
	header := &pb.CacheHeader{}
	records := make(map[string]*pb.CacheHolder)
	c.stateLog.replay(func(payload []byte) error {
		var record pb.CacheStateRecord
		if err := proto.Unmarshal(payload, &record); err != nil {
			return err
		}
		header.Closed = false // Only the last record can close the log.
		switch value := record.GetRecord().(type) {
		case *pb.CacheStateRecord_Header:
			header = value.Header
		case *pb.CacheStateRecord_Holder:
			records[string(value.Holder.GetId())] = value.Holder
		case *pb.CacheStateRecord_ReleasedHolderId:
			delete(records, string(value.ReleasedHolderId))
		case *pb.CacheStateRecord_Summary:
			workspaceID, _ := id.FromBytes[id.Workspace](value.Summary.GetWorkspaceId())
			if s := c.slots[workspaceID]; s != nil {
				s.decodeSummaries(value.Summary)
				s.usedTime = time.Unix(0, value.Summary.GetUsedNs())
			}
		}
		return nil
	})
	if header.GetVersion() > formatVersion {
		return fmt.Errorf("cache %q has format version %d, and this build reads up to %d: upgrade snapws, or delete it and %q while nothing is mounted",
			c.config.Directory, header.GetVersion(), formatVersion, c.stateLog.path)
	}
	if c.epoch = header.GetEpoch(); !header.GetClosed() || header.GetBootId() != c.bootID {
		c.epoch = rand.Uint64() | 1
	}
	for _, record := range records {
		c.inheritHolder(record)
	}
	c.used.Add(c.stateLog.stamp.size)
	return nil
}

func (c *Cache) inheritHolder(record *pb.CacheHolder) {
	pin := &Pin{key: decodeKey(record.GetForkId(), record.GetGeneration()), inheritedRecord: record}
	pin.holder, _ = id.FromBytes[id.Mount](record.GetId())
	pin.workspaceID, _ = id.FromBytes[id.Workspace](record.GetWorkspaceId())
	if pin.holder.IsZero() || pin.workspaceID.IsZero() {
		return
	}
	pin.lost = slices.Clone(record.GetSegments())
	c.getSlot(pin.workspaceID).referenceCount++
	c.holders[pin.holder] = holder{pin: pin, record: record, inherited: true}
}

func (c *Cache) encodeHeader(closed bool) []byte {
	header := &pb.CacheHeader{Version: formatVersion, Epoch: c.epoch, BootId: c.bootID, Closed: closed}
	return appendRecord(nil, &pb.CacheStateRecord{Record: &pb.CacheStateRecord_Header{Header: header}})
}

func appendHolder(data []byte, record *pb.CacheHolder) []byte {
	return appendRecord(data, &pb.CacheStateRecord{Record: &pb.CacheStateRecord_Holder{Holder: record}})
}

func appendSummary(data []byte, s *slot) []byte {
	return appendRecord(data, &pb.CacheStateRecord{Record: &pb.CacheStateRecord_Summary{Summary: s.encodeSummaries()}})
}

func (c *Cache) encodeState() []byte {
	data := c.encodeHeader(false)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, h := range c.holders {
		data = appendHolder(data, h.record)
	}
	for _, s := range c.slots {
		data = appendSummary(data, s)
	}
	c.rewrittenStateSize = int64(len(data))
	return data
}

func (c *Cache) flushSummaries() {
	var data []byte
	c.mutex.Lock()
	for _, s := range c.slots {
		if s.dirty {
			data, s.dirty = appendSummary(data, s), false
		}
	}
	c.mutex.Unlock()
	c.stateLog.append(data)
}

func (c *Cache) putHolder(pin *Pin, record *pb.CacheHolder) {
	if pin.holder.IsZero() {
		return
	}
	c.mutex.Lock()
	c.holders[pin.holder] = holder{pin: pin, record: record}
	c.mutex.Unlock()
	c.stateLog.append(appendHolder(nil, record))
}

// markHolderIntact keeps the next process from blaming an inherited pin's mount for damage that this one finds before it has recovered the mount.
func (c *Cache) markHolderIntact(pin *Pin) {
	c.mutex.Lock()
	h := c.holders[pin.holder]
	isChanged := h.pin == pin && !h.record.GetWasIntact()
	if isChanged {
		h.record = proto.CloneOf(h.record)
		h.record.WasIntact = true
		c.holders[pin.holder] = h
	}
	c.mutex.Unlock()
	if isChanged {
		c.stateLog.append(appendHolder(nil, h.record))
	}
}

func (c *Cache) removeHolder(pin *Pin) {
	c.mutex.Lock()
	found := c.holders[pin.holder].pin == pin
	if found {
		delete(c.holders, pin.holder)
	}
	c.mutex.Unlock()
	if found {
		c.stateLog.append(appendRecord(nil, &pb.CacheStateRecord{Record: &pb.CacheStateRecord_ReleasedHolderId{ReleasedHolderId: pin.holder.Bytes()}}))
	}
}

func (c *Cache) listInherited(workspaceID id.Workspace) []*Pin {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var pins []*Pin
	for _, h := range c.holders {
		if h.inherited && h.pin.workspaceID == workspaceID {
			pins = append(pins, h.pin)
		}
	}
	return pins
}

// takeInherited returns the earlier process's pin of a holder, or nil. The caller releases it.
func (c *Cache) takeInherited(holderID id.Mount, workspaceID id.Workspace) *Pin {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h := c.holders[holderID]
	if !h.inherited || h.pin.workspaceID != workspaceID {
		return nil
	}
	c.holders[holderID] = holder{pin: h.pin, record: h.record}
	return h.pin
}

// ReleaseInherited releases the pins of earlier processes that were not replaced and that keep does not accept.
func (c *Cache) ReleaseInherited(keep func(id.Mount) bool) error {
	var pins []*Pin
	c.mutex.Lock()
	for _, h := range c.holders {
		if h.inherited {
			pins = append(pins, h.pin)
		}
	}
	c.mutex.Unlock()
	for _, pin := range pins {
		if keep(pin.holder) {
			continue
		}
		w, err := c.Acquire(pin.workspaceID)
		if err != nil {
			return err
		}
		if c.takeInherited(pin.holder, pin.workspaceID) != nil {
			pin.Release()
		}
		w.Release()
	}
	return nil
}
