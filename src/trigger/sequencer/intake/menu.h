#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "format/trigger_messages.h"
#include "log/decision_id.h"

namespace pluck {

/// The trigger types that this leader has met, each with its prescale and its counts.
///
/// Types are clients' text. So only those that the configuration names and the first few others have a line,
/// and the rest are counted together.
class Menu {
 public:
  static constexpr size_t most_other_types = 64;

  class Line {
   public:
    /// By its key and time alone (A4). What a prescale takes, each lower one takes too.
    bool takes(const DecisionId& id) const {
      constexpr uint64_t odd = 0x9e3779b97f4a7c15;
      return (id.hash.first + id.hash.second) * odd <= most_taken_;
    }

    TypeCounts counts;

   private:
    friend Menu;
    uint64_t most_taken_ = UINT64_MAX;
    bool is_named_ = false;  ///< By the configuration.
  };

  explicit Menu(std::span<const TypeShare> shares);

  /// All of them. Returns whether they have changed.
  bool set_prescales(const std::vector<TypePrescale>& prescales);
  /// It lasts as long as the Menu.
  Line& line_of(std::string_view type);
  /// For decisions whose type is not known.
  Line& others() { return others_; }
  /// Those that are named or have counted something: ascending, and then `others()`.
  std::vector<TypeCounts> counts() const;

 private:
  Line& add(std::string_view type);

  std::map<std::string, Line, std::less<>> lines_;
  size_t other_types_ = 0;
  Line others_;
  std::vector<TypePrescale> prescales_;
};

}  // namespace pluck
