package control

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const fiveNodes = "a1 a2 b1 b2 c1"

// restoreRaftRecord kills a node and gives it the raftRecord of image, under a stamp that no peer can refute.
func restoreRaftRecord(c *testCluster, name string, image *MemoryDisk) {
	c.killNodes(name)
	disk := c.getNode(name).disk
	current, err := loadDisk(disk, api.GetRelease())
	require.NoError(c.t, err)
	current.stamp.raftSequence = 0
	disk.values[RecordRaft], disk.values[RecordStamp] = image.values[RecordRaft], current.stamp.encode()
}

// listByRole returns the names of all nodes, the controller's first.
func listByRole(c *testCluster) (names []string) {
	for _, node := range c.nodes {
		if node.process.group.isController() {
			names = slices.Insert(names, 0, node.name)
		} else {
			names = append(names, node.name)
		}
	}
	return names
}

// startTableCreation proposes the table "sailings" on controller, and waits until holder has the entry in memory.
func startTableCreation(c *testCluster, controller, holder string) {
	p, log := c.getNode(controller).process, c.getNode(holder).process.group.log
	lastIndex := log.getLastIndex()
	p.scheduleCall(0, func() {
		p.Propose(metadata.Command{CreateTable: &metadata.Table{Name: "sailings"}}, func(error) {})
	})
	c.waitUntil("the entry", func() bool { return log.getLastIndex() > lastIndex })
}

func waitForRaft(c *testCluster, name string) {
	c.waitUntil("Raft to start", func() bool { return c.getNode(name).process.phase == phaseRunning })
}

func healLinks(c *testCluster) {
	for _, node := range c.nodes {
		node.blocked = 0
	}
}

// Of the three nodes that commit an entry, one is killed, one rolls back, and the third has not learned of the commit.
// It stays only for the disk check. The test cluster also checks that no View regresses.
func TestRolledBackVoterRecoversCommittedEntry(t *testing.T) {
	c := startCluster(t, fiveNodes, 1)
	names := listByRole(c)
	controller, faulty, holder := names[0], names[1], names[2]
	image := c.getNode(faulty).disk.Clone()
	c.blockLinks(controller, strings.Join(names[3:], " "))
	c.getNode(holder).diskDelay = 10 * millisecond
	startTableCreation(c, controller, holder)
	c.blockLinks(controller, holder)
	c.waitUntil("the commit", func() bool { return c.getNode(faulty).view.State.FindTable("sailings") != nil })
	c.killNodes(controller)
	restoreRaftRecord(c, faulty, image)
	c.startNodes(faulty)
	waitForRaft(c, faulty)
	c.killNodes(holder)
	require.NoError(t, waitForCommit(c, names[3], metadata.Command{DropTable: "sailings"}))
	require.Zero(t, c.eventCounts["disk_rejected"])
}

func waitForCommit(c *testCluster, name string, command metadata.Command) error {
	c.runFor(2 * time.Second)
	return c.proposeCommand(name, command)
}

// The controller holds one acknowledgement when its sender rolls back. The second one must not complete a majority.
func TestAcknowledgementOfEarlierProcessIsDiscarded(t *testing.T) {
	c := startCluster(t, fiveNodes, 1)
	names := listByRole(c)
	controller, faulty, late := names[0], names[1], names[2]
	image := c.getNode(faulty).disk.Clone()
	c.blockLinks(controller, strings.Join(names[2:], " "))
	startTableCreation(c, controller, faulty)
	c.runFor(10 * millisecond)
	restoreRaftRecord(c, faulty, image)
	c.partitionNodes(controller, faulty)
	c.startNodes(faulty)
	waitForRaft(c, faulty)
	c.partitionNodes(controller+" "+late, faulty+" "+names[3]+" "+names[4])
	c.getNode(controller).blocked = c.getNode(controller).blocked.Without(c.getNode(late).id)
	c.runFor(time.Second)
	require.Nil(t, c.getNode(controller).process.latest.State.FindTable("sailings"))
	require.Positive(t, c.eventCounts["control_term_abandoned"])
}

func TestRaftMessagesOfEarlierRunsAreDropped(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	p, peer := c.getNode("a1").process, c.getNode("b1")
	isAdmitted := func(kind raftpb.MessageType, senderRun, recipientRun uint64) bool {
		stamps := []nodeStamp{{peer.id, metadata.Stamp{Run: senderRun}}, {p.self, metadata.Stamp{Run: recipientRun}}}
		return p.group.isOfCurrentRuns(peer.id, &message{raft: &raftpb.Message{Type: &kind}, stamps: stamps})
	}
	require.True(t, isAdmitted(raftpb.MsgVoteResp, peer.view.Run, p.run))
	require.False(t, isAdmitted(raftpb.MsgAppResp, peer.view.Run-1, p.run))
	require.False(t, isAdmitted(raftpb.MsgVoteResp, peer.view.Run, p.run-1))
}

func TestStartingNodeCastsNoVoteInTermsOfItsPeers(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.killNodes(threeNodes)
	disk := c.getNode("b1").disk
	contents, err := loadDisk(disk, api.GetRelease())
	require.NoError(t, err)
	contents.raft.term += 5
	require.NoError(t, disk.Save(RecordRaft, contents.raft.encode()))
	c.startNodes(threeNodes)
	waitForRaft(c, "a1")
	p := c.getNode("a1").process
	status := p.group.raw.BasicStatus()
	require.Equal(t, contents.raft.term, status.GetTerm())
	require.Equal(t, getRaftID(p.self, p.incarnation), status.GetVote())
}

func TestRaftStartsOnlyOncePeersHaveRecordedTheRun(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.getNode("c1").diskDelay = 4 * time.Second
	c.startNodes("b1")
	c.runFor(1900 * millisecond)
	require.Equal(t, phaseAnnouncing, c.getNode("b1").process.phase)
	waitForRaft(c, "b1")
}

func TestAnswerListsUncommittedMembership(t *testing.T) {
	c := startCluster(t, fiveNodes, 1)
	p := c.getNode("a1").process
	context := metadata.EncodeJSON(metadata.Proposal{Join: &metadata.JoinRequest{Name: "c1", Previous: 1, Token: 1}})
	data, err := proto.Marshal(&raftpb.ConfChange{Context: context})
	require.NoError(t, err)
	last := p.group.log.getLastPosition()
	entry := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &last.Term, Index: new(last.Index + 1), Data: data}
	require.NoError(t, p.group.log.Append([]*raftpb.Entry{entry}))
	answers := answerSet{
		p.group.describeLog(),
		{Applied: raftPosition{1, 1}, VoterSets: []voterSet{{1, 0b111}}},
	}
	require.Equal(t, []api.NodeSet{0b11111, 0b01111}, answers.listVoterSets(&checkAnswer{}))
}

func TestDecisiveSetHasAPeerInEveryMajority(t *testing.T) {
	const self = 0
	random := rand.New(rand.NewPCG(1, 1))
	for range 6000 {
		voters, peers := api.NodeSet(random.IntN(128)), api.NodeSet(random.IntN(128)).Without(self)
		suspects, suspectLimit := api.NodeSet(random.IntN(128)), random.IntN(3)
		expected := true
		for majority := range api.NodeSet(128) {
			shared := majority & peers
			mayHaveForgotten := shared&^suspects == 0 && shared.Count() <= suspectLimit
			if majority&^voters == 0 && metadata.ContainsMajority(majority, voters) && mayHaveForgotten {
				expected = voters&^peers.With(self) == 0
			}
		}
		require.Equal(t, expected, intersectsEveryMajority(peers, suspects, suspectLimit, self, voters),
			"voters %b, peers %b, at most %d of suspects %b", voters, peers, suspectLimit, suspects)
	}
}

// Without a witness the image and the four nodes that missed everything since are five of nine.
func TestOldImageDoesNotPassWithStaleMinority(t *testing.T) {
	const stale, current = "b3 c1 c2 c3", "a1 a2 a3 b1"
	c := startCluster(t, current+" b2 "+stale, 1)
	c.killNodes(stale)
	c.runFor(2 * time.Second)
	node := c.getNode("b2")
	image := node.disk.Clone()
	require.NoError(t, c.proposeCommand("a1", metadata.Command{DropTable: "events"}))
	c.runFor(time.Second)
	c.killNodes("b2")
	node.disk = image
	c.partitionNodes(current, "b2 "+stale)
	c.startNodes("b2 " + stale)
	c.runFor(3 * time.Second)
	require.Equal(t, phaseChecking, node.process.phase)
	require.Equal(t, "a1,a2,a3,b1", c.state.FormatNodes(node.process.GetAwaited()))
	healLinks(c)
	c.waitUntil("the rejection", func() bool { return node.view.Incarnation == 2 })
	c.waitUntil("MarkCaughtUp", c.isCaughtUp)
}

// Each case starts all but the absent members after a power loss.
func TestAvailabilityAfterPowerLoss(t *testing.T) {
	for _, test := range []struct {
		members, absent string
		isWaiting       bool
	}{
		{nineNodes, "a1 w1", false},
		{nineNodes, "a1 c3", true},
		{nineNodes, "a1 a2 a3 w1", true},
		{nineNodes, "a1 a2 a3 b1", true},
		{"a1 a2 a3 b1 b2 b3 c1 c2 c3", "a1", false},
		{"a1 a2 a3 b1 b2 b3 c1 c2 c3", "a1 a2 a3", true},
		{"a1 a2 b1 b2 c1 w1", "w1", false},
		{fiveNodes, "a1", true},
		{fiveNodes, "a1 a2", true},
		{"a1 a2 b1 b2 w1", "a1", false},
		{"a1 b1 c1 w1", "w1", false},
		{"a1 b1 c1 w1", "a1", true},
		{threeNodes, "a1", true},
		{twoNodes, "w1", true},
	} {
		t.Run(test.members+" without "+test.absent, func(t *testing.T) {
			c := startCluster(t, test.members, 1)
			absent := strings.Fields(test.absent)
			isAbsent := func(name string) bool { return slices.Contains(absent, name) }
			present := slices.DeleteFunc(strings.Fields(test.members), isAbsent)
			c.killNodes(test.members)
			c.startNodes(strings.Join(present, " "))
			c.runFor(3 * time.Second)
			require.Equal(t, test.isWaiting, c.leaseView.LeaseUntil < c.now)
			if !test.isWaiting {
				return
			}
			for _, name := range present {
				require.Equal(t, absent, c.state.ListNodeNames(c.getNode(name).process.GetAwaited()))
			}
			// A declaration that does not end the disk checks' wait is repeated if the failover awaits its node.
			for _, name := range slices.Concat(absent, absent) {
				if !c.getNode(present[0]).process.GetAwaited().Contains(c.getNode(name).id) {
					continue
				}
				if err := c.proposeCommand(present[0], metadata.Command{DeclareLost: name}); err != nil {
					require.ErrorContains(t, err, "the disk checks no longer wait for "+name)
				}
				c.runFor(2 * time.Second)
			}
			c.waitForLease(2)
			require.Zero(t, c.getNode(present[0]).process.GetAwaited())
		})
	}
}

func TestEmptyMemberEndsTheWaitForIt(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.killNodes(threeNodes)
	c.wipeNodes("c1")
	c.startNodes(threeNodes)
	c.waitForLease(2)
	c.waitUntil("MarkCaughtUp", c.isCaughtUp)
}
