// Package replicationpb has the messages that control Raft groups and record their placement.
package replicationpb
