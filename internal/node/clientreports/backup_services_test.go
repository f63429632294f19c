package clientreports

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestBackupServicesExpireAndStayWithinTheirTenant(t *testing.T) {
	var table BackupServices
	shop, blog := &transport.Peer{Role: transport.RoleClient, NamePrefix: "shop/"}, &transport.Peer{Role: transport.RoleClient, NamePrefix: "blog/"}
	require.ErrorIs(t, table.AddService(shop, transport.NewRevocationCheck(nil), wire.BackupService{Group: "operator"}, 0), wire.StatusDenied)
	require.False(t, table.HasService(0))

	service := wire.BackupService{Group: "shop/backup", NamePrefix: "shop/", Identity: "picket://admin"}
	require.NoError(t, table.AddService(shop, transport.NewRevocationCheck(nil), service, 0))
	require.NoError(t, table.AddService(shop, transport.NewRevocationCheck(nil), service, time.Second))
	service.Identity = shop.GetURI().String()
	require.Equal(t, []wire.BackupService{service}, table.ListServices(shop, wire.AnnouncementLifetime).Services)
	require.Empty(t, table.ListServices(blog, time.Second).Services)
	require.Empty(t, table.ListServices(&transport.Peer{Role: transport.RoleClient, IsReadOnly: true}, time.Second).Services)
	require.True(t, table.HasService(wire.AnnouncementLifetime))
	require.False(t, table.HasService(time.Minute))
	require.Empty(t, table.ListServices(shop, time.Minute).Services)

	for index := range maxServiceCountPerIdentity + 1 {
		service.Member = strconv.Itoa(index)
		require.Equal(t, index < maxServiceCountPerIdentity, table.AddService(shop, transport.NewRevocationCheck(nil), service, time.Minute) == nil)
	}
	require.NoError(t, table.AddService(blog, transport.NewRevocationCheck(nil), wire.BackupService{Group: "blog/backup"}, time.Minute))
}
