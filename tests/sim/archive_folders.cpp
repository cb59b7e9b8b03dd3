#include "sim/archive_folders.h"

namespace pluck::sim {

void ArchiveFolders::Folder::put(const VolumeName& name, const Volume& volume) {
  volumes[name] = volume;
  for (const Blob& blob : volume.blobs) {
    blobs[blob.name.ref.id] = blob;
  }
}

void WithArchive::get(const BlobRef& ref, Read read, GetCallback done) {
  nodes_.get(ref, read, [this, ref, read, done = std::move(done)](Result<Bytes> bytes) {
    if (const auto found = folder_.blobs.find(ref.id);
        !bytes && found != folder_.blobs.end() && read.range.end <= found->second.bytes.size()) {
      if (Bytes part = found->second.bytes.slice(read.range.begin, read.range.size()); read.is_intact(part)) {
        bytes = std::move(part);
      }
    }
    done(std::move(bytes));
  });
}

void WithArchive::find_page(const PageSearch& search, FindCallback done) {
  nodes_.find_page(search, [this, search, done = std::move(done)](Result<std::optional<LabelledBlob>> best) {
    for (const auto& [id, blob] : folder_.blobs) {
      const BlobLabel& label = blob.name.label;
      if (best && search.pages.contains(label.page) && search.earliest_epoch <= label.epoch &&
          label.epoch <= search.latest_epoch &&
          (!*best ||
           std::tie((*best)->label.epoch, (*best)->label.page) < std::tie(label.epoch, label.page))) {
        best = blob.name;
      }
    }
    done(std::move(best));
  });
}

void FolderPagesModel::get(const LogState& state, const BlobRef& page, PageNumber number,
                           BlobSource::GetCallback done) {
  if (folders_.is_hidden_from_leaders || !folders_.both_have(page.id)) {
    PageArchive::get(state, page, number, std::move(done));
  } else {
    soon(std::bind_front(std::move(done), folders_.both[0].blobs.at(page.id).bytes));
  }
}

void FolderPagesModel::get_forgotten(const LogState& state, const BlobRef& pack,
                                     BlobSource::GetCallback done) {
  if (state.skipped.empty() || !folders_.both[0].blobs.contains(pack.id)) {
    PageArchive::get_forgotten(state, pack, std::move(done));
  } else if (folders_.is_hidden_from_leaders) {
    soon(std::bind_front(std::move(done), failure("the folders cannot be read")));
  } else {
    soon(std::bind_front(std::move(done), folders_.both[0].blobs.at(pack.id).bytes));
  }
}

void FolderPagesModel::find_newest(const LogState& /*state*/, PageNumber end, BlobSource::FindCallback done) {
  std::optional<LabelledBlob> newest;
  for (const auto& [id, blob] : folders_.both[0].blobs) {
    if (const PageNumber page = blob.name.label.page;
        page < end && page > newest.value_or(LabelledBlob{}).label.page) {
      newest = blob.name;
    }
  }
  soon(std::bind_front(std::move(done), folders_.is_hidden_from_leaders ? std::nullopt : newest));
}

}  // namespace pluck::sim
