package consensus

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// bootstrapStopped returns a cluster whose members have never run.
func bootstrapStopped(t *testing.T, memberCount int) *testCluster {
	c := &testCluster{t: t, membership: &pb.Membership{ClusterId: "test"}, acknowledged: map[uint64][]byte{}}
	for range memberCount {
		c.membership.Members = append(c.membership.Members, c.createMember().member)
	}
	for _, m := range c.members {
		require.NoError(t, Bootstrap(m.config.DataDirectory, m.config.IdentityDirectory, m.config.NodeID, c.membership))
	}
	return c
}

func TestDataDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := bootstrapStopped(t, 3)
	owner, swapped, joiner := c.members[0], c.members[1].config, c.createMember().config
	swapped.DataDirectory, joiner.DataDirectory = owner.config.DataDirectory, owner.config.DataDirectory
	_, err := Open(t.Context(), swapped)
	require.ErrorContains(t, err, `belongs to storage node "storage-1" (ID 1), not to "storage-2" (ID 2)`)
	require.ErrorIs(t, Bootstrap(swapped.DataDirectory, t.TempDir(), 2, c.membership), ErrInitialized)

	// The first release wrote no owner file.
	require.NoError(t, os.Remove(filepath.Join(owner.config.DataDirectory, ownerFileName)))
	_, err = Open(t.Context(), joiner)
	require.ErrorContains(t, err, "its membership lacks node ID 4")
	c.start(owner)
	owner.node.Load().ClaimDataDirectory()
	c.kill(owner)
	_, err = Open(t.Context(), swapped)
	require.ErrorContains(t, err, `belongs to storage node "storage-1"`)
}

func TestFlippedBitInTheIdentityFileChangesNothing(t *testing.T) {
	t.Parallel()
	c := bootstrapStopped(t, 3)
	config := c.members[0].config
	expected, _, err := loadKnownConfiguration(config)
	require.NoError(t, err)
	path := filepath.Join(config.IdentityDirectory, identityFileName)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * len(data) {
		flipped := bytes.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		_, err := decodeIdentity(flipped)
		require.ErrorIs(t, err, errDamagedIdentity, "bit %d", bit)
	}
	require.NoError(t, os.WriteFile(path, data[:len(data)/2], 0o600))
	actual, _, err := loadKnownConfiguration(config)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, actual))

	require.NoError(t, os.WriteFile(filepath.Join(config.IdentityDirectory, identityCopyFileName), nil, 0o600))
	c.start(c.members...)
	c.waitUntilRecovered(c.members...)
}

func TestMembershipIsSavedWithoutANewFile(t *testing.T) {
	t.Parallel()
	directory := bootstrapStopped(t, 1).members[0].config.IdentityDirectory
	statFiles := func() (infos []os.FileInfo) {
		for _, name := range []string{identityFileName, identityCopyFileName} {
			file, err := os.Open(filepath.Join(directory, name)) // An open file's inode is not reused.
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, file.Close()) })
			info, err := file.Stat()
			require.NoError(t, err)
			infos = append(infos, info)
		}
		return infos
	}
	before := statFiles()
	require.NoError(t, writeKnown(directory, 1, &pb.KnownConfiguration{LostIds: []uint64{2}}))
	for index, info := range statFiles() {
		require.True(t, os.SameFile(before[index], info))
	}
	identity, err := readIdentity(directory, identityFileName)
	require.NoError(t, err)
	require.Equal(t, []uint64{2}, identity.GetKnown().GetLostIds())
}

func TestOverrideAppliesOnlyToItsOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		edit     func(*pb.ConsensusIdentity, *Config)
		expected []uint64
	}{
		"valid":   {func(*pb.ConsensusIdentity, *Config) {}, []uint64{2, 3}},
		"expired": {edit: func(override *pb.ConsensusIdentity, _ *Config) { override.DeclaredTimeNs -= int64(time.Hour) }},
		"first release": {edit: func(override *pb.ConsensusIdentity, _ *Config) {
			override.DeclaredTimeNs, override.Known.Configuration = 0, nil
		}},
		"other cluster": {edit: func(override *pb.ConsensusIdentity, _ *Config) {
			override.Known.Configuration.Membership.ClusterId = "other"
		}},
		"empty disk": {edit: func(_ *pb.ConsensusIdentity, config *Config) { config.DataDirectory += "-unmounted" }},
	} {
		t.Run(name, func(t *testing.T) {
			c := bootstrapStopped(t, 3)
			survivor := c.members[0]
			directory := survivor.config.IdentityDirectory
			require.NoError(t, DeclareLost(directory, []string{"storage-2"}))
			override, err := planOverride(directory, []string{"storage-3"})
			require.NoError(t, err)
			test.edit(override, &survivor.config)
			require.NoError(t, writeIdentity(directory, overrideFileName, override))
			for range 2 {
				c.start(survivor)
				require.Equal(t, test.expected, survivor.node.Load().GetLostIDs())
				require.NoFileExists(t, filepath.Join(directory, overrideFileName))
				c.kill(survivor)
			}
		})
	}
}
