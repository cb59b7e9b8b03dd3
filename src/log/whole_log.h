#pragma once

#include "blob/blob_source.h"
#include "core/lifetime.h"
#include "format/page.h"

namespace pluck {

/// The archived pages of all runs, for a Machine: no call blocks. Callbacks come from inside step(), and
/// those for a folder that hangs come with an error. This one has no pages.
class PageArchive {
 public:
  virtual ~PageArchive() = default;

  /// The state tells the folders, and whose volumes count.
  virtual void get(const LogState& state, const BlobRef& page, PageNumber number,
                   BlobSource::GetCallback done);
  virtual void find_newest(const LogState& state, PageNumber end, BlobSource::FindCallback done);
  /// A pack of a volume that a salvage has made the log forget. The error is `lost` if there is none.
  virtual void get_forgotten(const LogState& state, const BlobRef& pack, BlobSource::GetCallback done);
  /// Says whether it has called anything back.
  virtual bool step();

 protected:
  void soon(std::function<void()> work) { due_.push_back(std::move(work)); }

 private:
  std::vector<std::function<void()>> due_;
};

/// The log with its freed pages. A freed page that the archive does not give counts as lost, so nobody waits
/// for a folder that this host may never see.
class WholeLog final : public BlobSource {
 public:
  /// Adds the eras that a page no longer lists.
  using Complete = std::function<const Lineage&(const Lineage&)>;

  /// `committed` is kept up to date by its owner.
  WholeLog(BlobSource& nodes, PageArchive& archive, const LogState& committed, Complete complete)
      : nodes_(nodes), archive_(archive), committed_(committed), complete_(std::move(complete)) {}

  void get(const BlobRef& ref, Read read, GetCallback done) override {
    nodes_.get(ref, std::move(read), std::move(done));
  }
  void get_page(const BlobRef& ref, PageNumber number, PageCallback done) override;
  void find_page(const PageSearch& search, FindCallback done) override;
  void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) override {
    nodes_.check_copies(ref, patience, std::move(done));
  }

 private:
  bool is_freed(PageNumber page) const;
  LogState state_with_all_eras() const;
  void get_archived(const BlobRef& ref, PageNumber number, const Error& otherwise, PageCallback done);

  BlobSource& nodes_;
  PageArchive& archive_;
  const LogState& committed_;
  Complete complete_;
  Lifetime lifetime_;
};

}  // namespace pluck
