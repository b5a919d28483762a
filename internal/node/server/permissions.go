package server

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/pki"
)

// permitted says which roles may make each call. Nobody may make one that is not listed.
var permitted = func() map[string][]pki.Role {
	var (
		stations = []pki.Role{pki.Station, pki.Agent}
		nodes    = []pki.Role{pki.Node}
		admins   = []pki.Role{pki.Admin}
		readers  = []pki.Role{pki.Admin, pki.Consumer}
		// A call for viewers must change nothing, and give no key and no stretch of a feed.
		viewers = []pki.Role{pki.Admin, pki.Viewer}
	)
	table := map[string][]pki.Role{
		api.Station_Offer_FullMethodName: stations,

		api.Feed_GetTopology_FullMethodName: {pki.Admin, pki.Consumer, pki.Viewer, pki.Backup},

		api.Feed_ReadReadings_FullMethodName:      readers,
		api.Feed_ReadVerdicts_FullMethodName:      readers,
		api.Feed_FindCopies_FullMethodName:        readers,
		api.Feed_FindReadable_FullMethodName:      readers,
		api.Feed_GetConsumerTicket_FullMethodName: readers,
		api.Feed_Register_FullMethodName:          readers,
		api.Feed_Unregister_FullMethodName:        readers,
		api.Feed_GetConsumer_FullMethodName:       readers,
		api.Feed_Confirm_FullMethodName:           readers,
		api.Feed_Subscribe_FullMethodName:         readers,
		api.Feed_Replay_FullMethodName:            readers,
		api.Feed_Settle_FullMethodName:            readers,
		api.Feed_Release_FullMethodName:           readers,
		api.Feed_Doubt_FullMethodName:             readers,
		api.Feed_Attend_FullMethodName:            readers,

		api.Admin_GetStatus_FullMethodName:       viewers,
		api.Admin_GetMeter_FullMethodName:        viewers,
		api.Admin_FindMeters_FullMethodName:      viewers,
		api.Admin_GetLabels_FullMethodName:       viewers,
		api.Admin_Explain_FullMethodName:         viewers,
		api.Admin_GetMeterHistory_FullMethodName: viewers,
		api.Admin_ListMeters_FullMethodName:      viewers,
		api.Admin_ListKept_FullMethodName:        viewers,
		api.Admin_GetAccounts_FullMethodName:     viewers,

		api.Admin_GetTicket_FullMethodName:       admins,
		api.Admin_PutMeters_FullMethodName:       admins,
		api.Admin_ConfigureMeters_FullMethodName: admins,
		api.Admin_RemoveMeters_FullMethodName:    admins,
		api.Admin_EraseMeters_FullMethodName:     admins,
		api.Admin_CorrectReadings_FullMethodName: admins, // it decrypts whatever it is given
		api.Admin_ChangeTopology_FullMethodName:  admins,
		api.Admin_AcceptLoss_FullMethodName:      admins,
		api.Admin_Vouch_FullMethodName:           admins,
		api.Admin_DiscardSetAside_FullMethodName: admins,

		backuppb.Backup_Export_FullMethodName:   nodes,
		backuppb.Backup_Schedule_FullMethodName: nodes,

		backuppb.Scheduler_Export_FullMethodName: {pki.Backup},

		peerLink: nodes,
	}
	for _, method := range backuppb.Scheduler_ServiceDesc.Methods {
		table["/"+backuppb.Scheduler_ServiceDesc.ServiceName+"/"+method.MethodName] = []pki.Role{pki.Backup}
	}
	for _, method := range peerpb.Peer_ServiceDesc.Methods {
		table["/"+peerpb.Peer_ServiceDesc.ServiceName+"/"+method.MethodName] = nodes
	}
	return table
}()

// peerLink stands for the nodes' own protocols, which are no gRPC calls.
var peerLink = "/" + peerpb.Peer_ServiceDesc.ServiceName + "/link"
