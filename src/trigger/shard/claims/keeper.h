#pragma once

#include <absl/container/flat_hash_map.h>

#include "trigger/model/shard_layout.h"
#include "trigger/shard/claims/gone_samples.h"
#include "trigger/shard/claims/readout_routes.h"
#include "trigger/shard/claims/unsecured.h"
#include "trigger/shard/dispatch/delivery_watch.h"
#include "trigger/shard/dispatch/lag_watch.h"
#include "trigger/shard/shard_mail.h"

namespace pluck {

/// The half of a shard that deals with its readout nodes. It has the unsaved triggers on their modules,
/// sends their claims in Keeps, and says which of them are secured.
class Keeper {
 public:
  Keeper(World& world, const Config& config, const BuilderWatch& builders, const ShardBlock& block,
         Epoch epoch);

  /// Takes up all of the orders but what they say of planning.
  void take(ShardOrders& orders, Budget& budget);
  PassWatch& passes() { return routes_.passes(); }
  LagWatch& lags() { return lags_; }
  DeliveryWatch& deliveries() { return deliveries_; }

  void on_open(uint32_t readout) { is_due_[readout] = true; }
  void on_close(uint32_t readout) { routes_.on_close(readout); }
  void on_echo(uint32_t readout) {
    routes_.on_echo(readout);
    deliveries_.on_echo(readout);
  }
  void on_kept(uint32_t readout, Kept kept, bool came_via_builder, ShardReport& report);

  /// Goes on while the budget lasts.
  void list_secured(std::vector<NamedRows>& secured, Budget& budget);
  void audit(ShardAudit& audit);

 private:
  struct Entry {
    Rows unsaved;
    RowSet claimed;  ///< A row is until an interim record has all of its samples here.
  };

  void claim(Rows rows);
  void narrow(NamedRows rows, const SharedLinks& awaited);
  void release(NamedRows rows);
  void review(const ReadoutReview& review, const ShardFacts& facts);
  SampleRange recent_frames(const ReadoutReview& review) const;
  void send_keeps();
  void free_spare_memory();

  const World& world_;
  const Config& config_;
  std::span<const uint32_t> own_;  ///< The readout nodes.
  Epoch epoch_;
  absl::flat_hash_map<TriggerId, Entry> entries_;  ///< By batch.
  size_t triggers_ = 0;
  ClaimBook claims_;
  ReadoutRoutes routes_;
  std::vector<ReadoutState> readouts_;  ///< As much of it as the LagWatch reads.
  LagWatch lags_{config_, readouts_};
  DeliveryWatch deliveries_{config_};
  std::vector<bool> is_due_;
  size_t first_polled_ = 0;  ///< The place in `own_` at which the next review begins to send Keeps.

  Unsecured unsecured_{config_, own_};  ///< It may have triggers that were released since.
  GoneSamples gone_{config_};
  std::vector<NamedRows> without_modules_;
};

}  // namespace pluck
