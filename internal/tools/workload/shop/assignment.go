package shop

const (
	classCount    = 8
	minOwnerCount = 2 * classCount
)

// itemsPerOwner is the size of an owner in each class, for a mean of 100. Every class holds an
// eighth of the items, so 0.5% of the owners hold as many as the smallest 24%. At that mean every
// customer fills a page of 50.
var itemsPerOwner = [classCount]float64{52, 54, 62, 85, 130, 240, 600, 2500}

// assignment distributes a sequence of items over owners, with skew, such that both an item's
// owner and an owner's k-th item take constant time.
//
// Each block of classCount consecutive items gives one item to each class. A class deals its items
// to its owners in rounds, one each per round, starting at a different owner every round. An
// item's round is therefore its rank among its owner's items.
type assignment struct {
	itemCount uint64
	key       uint64
	// Class c has the owner indexes [classStart[c], classStart[c+1]).
	classStart [classCount + 1]uint64
	// owners maps an owner index to an owner, so that large owners are not adjacent.
	owners permutation
}

func newAssignment(itemCount, ownerCount, key uint64) assignment {
	a := assignment{itemCount: itemCount, key: key, owners: newPermutation(ownerCount, key)}
	var totalWeight float64
	for _, size := range itemsPerOwner {
		totalWeight += 1 / size
	}
	a.classStart[classCount] = ownerCount
	for class := classCount - 1; class > 0; class-- {
		a.classStart[class] = a.classStart[class+1] - max(1, uint64(float64(ownerCount)/itemsPerOwner[class]/totalWeight))
	}
	return a
}

func (a *assignment) locate(item uint64) (owner, rank uint64) {
	block := item / classCount
	class := (item + a.getClassOffset(block)) % classCount
	size := a.classStart[class+1] - a.classStart[class]
	rank = block / size
	index := addModulo(block%size, a.getRoundOffset(class, rank, size), size)
	return a.owners.apply(a.classStart[class] + index), rank
}

func (a *assignment) getClassOffset(block uint64) uint64 { return mix(a.key + block) }

func (a *assignment) getRoundOffset(class, round, classSize uint64) uint64 {
	return reduce(mix(^a.key+round*classCount+class), classSize)
}

// ownerItems is the inverse of locate for one owner.
type ownerItems struct {
	assignment              *assignment
	class, classSize, index uint64
}

func (a *assignment) getItems(owner uint64) ownerItems {
	index, class := a.owners.invert(owner), uint64(0)
	for index >= a.classStart[class+1] {
		class++
	}
	return ownerItems{assignment: a, class: class, classSize: a.classStart[class+1] - a.classStart[class], index: index - a.classStart[class]}
}

func (o *ownerItems) get(rank uint64) uint64 {
	offset := o.assignment.getRoundOffset(o.class, rank, o.classSize)
	block := rank*o.classSize + addModulo(o.index, o.classSize-offset, o.classSize)
	return block*classCount + (o.class-o.assignment.getClassOffset(block))%classCount
}

func (o *ownerItems) getCount() uint64 {
	fullRoundCount := o.assignment.itemCount / classCount / o.classSize
	if o.get(fullRoundCount) < o.assignment.itemCount {
		return fullRoundCount + 1
	}
	return fullRoundCount
}
