// Commands that wait for a second operator. They have changed nothing yet, so they lapse when the
// console restarts, which is the safe way to fail. A file keeps enough of each to record that.
#pragma once

#include <mutex>

#include "console/uploads.h"
#include "operate/request.h"

namespace headroom::console {

struct Proposal {
    std::uint64_t id = 0;  // Its command's, so that it takes effect once.
    std::int64_t wall_ns = 0;
    std::string login;
    std::string what;
    operate::Request request;
    // Only for a change of contracts or books.
    std::shared_ptr<const std::vector<std::string>> lines;
    std::shared_ptr<const Uploads> uploads;
    std::uint32_t approvals = 0;  // Those that are under way, or that the ledger may have saved.
    Buffer footing;               // See footing.h.
};

// One that has left the list without being carried out, until the ledger has a note of that.
struct DroppedProposal {
    Proposal proposal;
    std::string rejected_by;  // Empty if it has lapsed.
    std::int64_t wall_ns = 0;
};

// What became of one, for its proposer's page.
struct SettledProposal {
    std::uint64_t id = 0;
    bool is_approved = false;
    std::string how;  // Such as "rejected by bob".
};

// For any thread.
class Proposals {
public:
    static constexpr std::size_t count_max = 100;
    static constexpr Duration age_max = 3600s;

    // Those in the file count as dropped, and it keeps all later ones.
    Result<> keep_in(config::Path file);

    // A repeat changes nothing, and an id can't be given to anything else.
    Result<> add(Proposal proposal);
    // These two end an approval. A refusal is to be recorded, unless another may have gone through.
    void on_approved(std::uint64_t id, const std::string& who);
    void on_refused(std::uint64_t id, const std::string& who, const std::string& cause);
    enum class Rejection : std::uint8_t { done, too_late, not_waiting };
    Rejection reject(std::uint64_t id, const std::string& who);
    // From here on it can't be rejected. False if it no longer waits.
    [[nodiscard]] bool begin_approval(std::uint64_t id);
    // For an approval that is known to have changed nothing.
    void withdraw_approval(std::uint64_t id);
    [[nodiscard]] std::optional<Proposal> find(std::uint64_t id);
    [[nodiscard]] std::vector<Proposal> list();  // Oldest first.
    [[nodiscard]] std::vector<DroppedProposal> dropped();
    [[nodiscard]] std::vector<SettledProposal> settled();  // The last `count_max`.
    void on_noted(std::uint64_t id);

private:
    std::unique_lock<std::mutex> lock_unexpired();
    void note_settled(SettledProposal settled);
    // Commands must go on beside a full disk, so what can't be saved goes with the next change.
    void save() const;

    config::Path file_;
    std::mutex mutex_;
    std::vector<Proposal> waiting_;
    std::vector<DroppedProposal> dropped_;
    std::vector<SettledProposal> settled_;
    std::set<std::uint64_t> used_ids_;
};

}  // namespace headroom::console
