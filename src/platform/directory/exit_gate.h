// A program may exit with a gateway or a feed still open. OpenSSL and the HTTP library then tear
// down their globals while the directory's thread may be using them. So exit() waits for that.
#pragma once

namespace headroom::directory {

// Hold one around each use of those libraries. Once the program is exiting, another thread's
// constructor never returns.
class ExitGate {
public:
    ExitGate();
    ~ExitGate();
    ExitGate(const ExitGate&) = delete;
    ExitGate& operator=(const ExitGate&) = delete;

    // Call it after a use that has run to its end, and so has made all the globals that it needs.
    static void cover_new_globals();
};

}  // namespace headroom::directory
