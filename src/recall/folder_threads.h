#pragma once

#include <deque>

#include "recall/volume_shelf.h"

namespace pluck {

/// Reads each folder of an archive on a thread of its own, so that one that hangs holds up neither the owner
/// nor the other folder. A thread ends after some idle seconds, and closes its files.
///
/// Callbacks come from inside step().
class FolderThreads {
 public:
  /// `wake` is called on any thread, when step() has something to do.
  explicit FolderThreads(std::function<void()> wake) : wake_(std::move(wake)) {}
  FolderThreads(const FolderThreads&) = delete;
  FolderThreads& operator=(const FolderThreads&) = delete;
  ~FolderThreads() { close(); }

  template <class T>
  struct Question {
    /// It runs on a folder's thread, perhaps after the owner has gone, so it must own all that it touches.
    std::function<Result<T>(Shelves&)> ask;
    /// Says whether the folder's answer is of use.
    std::function<bool(const std::filesystem::path&, Result<T>)> take;
    std::function<void()> done;
    bool is_for_all = false;  ///< Otherwise the first answer that is of use ends it.
  };
  /// Asks the folders in turn. One that hangs is passed over after a few seconds. Only if no other is of use
  /// does it get all of `patience`.
  template <class T>
  void ask(std::span<const std::filesystem::path> folders, Duration patience, Question<T> question) {
    const auto put_to = [ask = std::move(question.ask),
                         take = std::move(question.take)](const std::filesystem::path& folder) {
      const auto answer = std::make_shared<Result<T>>();
      return Attempt{[ask, answer](Shelves& shelves) { *answer = ask(shelves); },
                     [take, answer, folder](bool has_answered) {
                       return take(folder, has_answered ? std::move(*answer)
                                                        : failure("{} does not answer", folder.native()));
                     }};
    };
    begin(folders, {.put_to = put_to,
                    .done = std::move(question.done),
                    .is_for_all = question.is_for_all,
                    .patience = patience});
  }

  /// Says whether anything has come. It must also be called now and then without being woken.
  bool step();
  /// Returns once the threads have done their work and ended, but for one that hangs.
  void rest();
  /// Drops all questions. `wake` is not called after that.
  void close();

 private:
  struct Attempt {
    std::function<void(Shelves&)> work;
    std::function<bool(bool has_answered)> take;
  };
  struct Turn {
    std::filesystem::path folder;
    Duration patience;
  };
  struct Round {
    std::function<Attempt(const std::filesystem::path&)> put_to;
    std::function<void()> done;
    bool is_for_all = false;
    Duration patience{};
    std::vector<Turn> turns;  ///< The first is under way.
    bool was_of_use = false;
  };
  struct Job;
  struct Thread;
  struct Waiting {
    std::shared_ptr<Job> job;  ///< Null if the folder hung already.
    std::function<bool(bool)> take;
    Round round;
  };
  struct Folder {
    std::shared_ptr<Thread> thread;
    std::deque<Waiting> waiting;
  };

  void begin(std::span<const std::filesystem::path> folders, Round round);
  void go_on(Round round);
  void end_turn(Waiting ended);
  void await_threads(Duration patience);

  std::function<void()> wake_;
  std::map<std::string, Folder> folders_;       ///< By path.
  std::vector<std::function<void()>> unasked_;  ///< The ends of questions that had no folder.
};

}  // namespace pluck
