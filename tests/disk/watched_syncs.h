// Only a power cut would show a missing sync, so the linker sends this program's through here.
#pragma once

#include <string>
#include <vector>

namespace headroom::disk {

// One at a time, and only to be touched while no job is running.
class WatchedSyncs {
public:
    WatchedSyncs();
    ~WatchedSyncs();
    WatchedSyncs(const WatchedSyncs&) = delete;
    WatchedSyncs& operator=(const WatchedSyncs&) = delete;

    // What was synced since the last call: a folder's name, or a file's name and its size then.
    std::vector<std::string> take();
    void fail_with(int error) { error_ = error; }
    int on_sync(int descriptor);

private:
    std::vector<std::string> synced_;
    int error_ = 0;
};

}  // namespace headroom::disk
