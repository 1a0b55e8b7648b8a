package dev.bobbin.spi.write;

/** Stops a coordinator that has lost its leadership from changing a catalog. */
public interface CommitFence {
    /**
     * Returns if the caller was the leader, and the change undecided, at some time during this call. Otherwise it throws,
     * and the exception must end the commit.
     */
    void checkLeadership();

    /** Returns false only if no other call that commits this change, by any coordinator, has passed a fence. */
    default boolean mayHavePassed() {
        return true;
    }

    /** Returns this fence for a step of the change that no other call has reached. */
    default CommitFence forFirstCall() {
        CommitFence fence = this;
        return new CommitFence() {
            @Override
            public void checkLeadership() {
                fence.checkLeadership();
            }

            @Override
            public boolean mayHavePassed() {
                return false;
            }
        };
    }
}
