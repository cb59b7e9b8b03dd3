#include "client/lasting_reads.h"

namespace pluck {

template <class Ask, class Callback>
void LastingReads::begin(Ask ask, Callback done) {
  const uint64_t number = next_++;
  auto answer = [this, number, done = std::make_shared<Callback>(std::move(done))](auto result) {
    unanswered_.erase(number);
    (*done)(std::move(result));
  };
  unanswered_.emplace(number, std::bind_front(std::move(ask), std::move(answer))).first->second();
}

void LastingReads::replace(std::unique_ptr<BlobStore> store) {
  store_ = std::move(store);
  for (const auto& [number, ask] : unanswered_) {
    ask();
  }
}

void LastingReads::get(const BlobRef& ref, Read read, GetCallback done) {
  begin([this, ref, read = std::move(read)](const auto& answer) { store_->get(ref, read, answer); },
        std::move(done));
}

void LastingReads::find_page(const PageSearch& search, FindCallback done) {
  begin([this, search](const auto& answer) { store_->find_page(search, answer); }, std::move(done));
}

void LastingReads::check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) {
  begin([this, ref, patience](const auto& answer) { store_->check_copies(ref, patience, answer); },
        std::move(done));
}

}  // namespace pluck
